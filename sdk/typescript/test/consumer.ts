// A user's program. package.test.ts copies it into an empty project, and runs it in Node.js and
// Chromium.

import {
  ButtonwoodError,
  Client,
  type ClientOptions,
  formatAmount,
  generateSecretKey,
  verifyClaimReceipt,
  Wallet,
} from "@buttonwood/sdk";
import { Buttonwood } from "@buttonwood/sdk/proto";

export async function runScenario(options: ClientOptions & { secretKey: string }) {
  const client = await Client.connect(options);
  const wallet = await Wallet.fromSecretKey(options.secretKey);
  const { address: recipient } = await Wallet.fromSecretKey(generateSecretKey());
  const signed = await client.signAction(wallet, 0, {
    kind: "withdraw",
    outputs: [{ destination: 1, recipient, token: "0:0", amount: 125n, claimMode: "automatic" }],
  });
  const [credit] = await client.waitForSettlement(await client.submit(signed));
  if (!credit) throw new Error("the withdrawal has no credit");

  let depositAmounts: string[] = [];
  const fromHeight = credit.certificate.header.height;
  for await (const { deposits } of client.subscribeDeposits({ chain: 1, fromHeight })) {
    depositAmounts = deposits.map(({ amount }) => formatAmount(amount, 2));
    break;
  }

  const failingCalls = [
    () => verifyClaimReceipt(client.registry, credit.encoded.with(0, 7)),
    () => Client.connect({ ...options, networkId: "00".repeat(32) }),
    () => client.getCertificate(99),
  ];
  const errorCodes = [];
  for (const call of failingCalls) {
    try {
      await call();
    } catch (error) {
      errorCodes.push(error instanceof ButtonwoodError ? error.code : String(error));
    }
  }
  const balance = String(await client.getBalance(1, recipient, "0:0"));
  return { balance, depositAmounts, errorCodes, serviceName: Buttonwood.typeName };
}
