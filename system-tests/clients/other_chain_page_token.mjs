#!/usr/bin/env node
// A later page of a search lacks a silent chain. The client asks for that page again with
// `other_chain`, as docs/api.md says. The gateway applies the token's cursor, which belongs to another
// source, to the named chain, and returns a listing that omits exits and looks complete.
// The control leaves out the pause of chain 2, so no page has to be asked for again.

import { callJson, importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

const EXIT_COUNTS = { 0: 150, 2: 120 };
const REPLICAS = [0, 1, 2].map((index) => `chain-2-replica-${index}`);

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(3);
  const client = await Client.connect(devnet);
  const [alice, bob] = [await devnet.loadWallet("alice"), await devnet.loadWallet("bob")];
  for (const [source, length] of Object.entries(EXIT_COUNTS)) {
    const output = {
      destination: 1,
      recipient: bob.address,
      token: `${source}:0`,
      amount: 1n,
      claimMode: "manual",
    };
    const outputs = Array.from({ length }, () => output);
    await client.submit(
      await client.signAction(alice, Number(source), { kind: "withdraw", outputs }),
    );
  }

  async function fetchPage(request) {
    for (let attempt = 0; attempt < 50; attempt++) {
      const page = await callJson(devnet.urls[0], "ListUnclaimedTransfers", request);
      if (page.code) {
        await sleep(200);
        continue;
      }
      const exits = (page.transfers ?? []).map(({ exit }) => `${exit.source}:${exit.position}`);
      const unanswered = (page.unansweredChains ?? []).map(({ chain }) => chain);
      console.log(
        `pageToken=${request.pageToken || "none"} otherChain=${request.otherChain ?? "none"} -> ${exits.length} exits`,
        `(${exits[0]} to ${exits.at(-1)}), unanswered [${unanswered}], next ${page.nextPageToken ?? "none"}`,
      );
      return { exits, unanswered, nextPageToken: page.nextPageToken };
    }
    throw new Error("ListUnclaimedTransfers failed 50 times");
  }

  const query = { chain: 1, wallet: bob.address, role: "WALLET_ROLE_RECIPIENT" };
  const listed = new Set();
  for (let pageToken = "", pageIndex = 0; pageToken !== undefined; pageIndex++) {
    const pausesChain = !isControl && pageIndex === 1;
    if (pausesChain) REPLICAS.forEach((name) => devnet.signalNode(name, "SIGSTOP"));
    const page = await fetchPage({ ...query, pageToken });
    if (pausesChain) REPLICAS.forEach((name) => devnet.signalNode(name, "SIGCONT"));
    page.exits.forEach((exit) => listed.add(exit));
    for (const otherChain of page.unanswered) {
      for (let token = pageToken; token !== undefined;) {
        const repeated = await fetchPage({ ...query, pageToken: token, otherChain });
        repeated.exits.forEach((exit) => listed.add(exit));
        token = repeated.nextPageToken;
      }
    }
    pageToken = page.nextPageToken;
  }
  const expectedCount = EXIT_COUNTS[0] + EXIT_COUNTS[2];
  return {
    holds: listed.size === expectedCount,
    expected: `${expectedCount} unclaimed exits once no token or unanswered chain is left`,
    got: `${listed.size}`,
  };
});
