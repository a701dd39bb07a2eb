//! `demo`: starts a small cluster, exercises it, checks each step and cleans up.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use buttonwood_audit::audit_chain;
use buttonwood_client::{
    ClaimWait, Client, ClientSettings, OutputStatus, TransferStatus, Wallet, generate_transfer_id,
};
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, LocalCluster, LoopbackPorts, NetworkSpec, PortRange,
    generate_network,
};
use buttonwood_protocol::{
    Action, Address, Allocation, Amount, ChainId, ClaimBundle, ClaimMode, ClaimReceipt, GroupId,
    Output, OutputTerms, TokenId,
};
use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use serde_json::json;

use crate::failure::{Failure, FailureClass, IoContext};
use crate::output::Printer;
use crate::signals::StopSignals;

const CHAIN_COUNT: u32 = 3;
/// Alice starts with the whole supply of `TOKEN`, on its issuer.
const SOURCE: ChainId = ChainId(0);
const TOKEN: TokenId = TokenId { issuer: SOURCE, index: 0 };
const SUPPLY: u128 = 10_000;
const FAILOVER_TRANSFER_COUNT: u32 = 100;
/// Spreads the transfers over several epochs, so that some are at each step when the sequencer dies.
const FAILOVER_TRANSFER_INTERVAL: Duration = Duration::from_millis(10);
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn run_demo(printer: Printer) -> Result<(), Failure> {
    let mut signals = StopSignals::install()?;
    let directory = tempfile::Builder::new().prefix("buttonwood-demo-").tempdir();
    let directory = directory.with_action("create a temporary directory")?;
    // However this ends, it drops the cluster, which kills the nodes.
    let result = signals.run_until_signal(run_steps(directory.path(), printer)).await;
    let removed = directory.close().with_action("remove the demo's directory");
    result.and(removed)?;
    let summary = "Every check held. All nodes are stopped and their data is removed.";
    printer.print_line(&format!("\n{summary}"), &json!({ "result": "passed" }))
}

async fn run_steps(directory: &Path, printer: Printer) -> Result<(), Failure> {
    let mut demo = Demo::start(directory, printer).await?;
    demo.settle_automatic_transfer().await?;
    let (bundle, first_receipt) = demo.settle_manual_transfer().await?;
    demo.kill_sequencer(bundle.destination).await?;
    demo.repeat_claim(&bundle, &first_receipt).await?;
    demo.audit_chains().await?;
    Ok(demo.cluster.check_nodes()?)
}

fn print_step(printer: Printer, title: &str) -> Result<(), Failure> {
    printer.print_line(&format!("\n{title}"), &json!({ "step": title }))
}

/// Prints `statement` if it `holds`, and fails the demo otherwise.
fn check_statement(printer: Printer, holds: bool, statement: String) -> Result<(), Failure> {
    if !holds {
        let message = format!("this did not hold: {statement}");
        return Err(Failure::new(FailureClass::Verification, "DEMO_FAILED", message));
    }
    printer.print_line(&format!("  ok  {statement}"), &json!({ "check": statement }))
}

struct Demo {
    printer: Printer,
    cluster: LocalCluster,
    client: Client,
    alice: Wallet,
    bob: Address,
    /// The nonzero balances of `TOKEN` that the transfers so far must have left.
    expected_balances: BTreeMap<(ChainId, Address), u128>,
}

impl Demo {
    async fn start(directory: &Path, printer: Printer) -> Result<Self, Failure> {
        print_step(printer, &format!("1. Start {CHAIN_COUNT} chains of 3 replicas each"))?;
        let started_at = Instant::now();
        let (alice, bob) = (Wallet::generate(), Wallet::generate().get_address());
        let wallet = alice.get_address();
        let mut chains = vec![ChainSpec::new(wallet, Vec::new()); CHAIN_COUNT as usize];
        let allocation = Allocation { wallet, token: TOKEN, amount: Amount(SUPPLY) };
        chains[SOURCE.0 as usize].allocations.push(allocation);
        let mut ports = LoopbackPorts::new(PortRange::Temporary);
        let deployment = generate_network(directory, NetworkSpec::new(chains), |node| {
            ports.allocate_node_addresses(node)
        })?;
        let executable = std::env::current_exe().with_action("find this executable")?;
        let cluster =
            LocalCluster::start(deployment, ports, ClusterOptions::new(executable)).await?;

        let deployment = cluster.get_deployment();
        let expected_network = Some(deployment.get_network_id());
        let settings = ClientSettings { expected_network, ..ClientSettings::default() };
        let client = Client::connect(&deployment.list_gateway_urls(), settings).await?;
        let chains = client.get_network_status().await?.chains;
        let certified_count = chains.iter().filter(|chain| chain.header.height.0 > 0).count();
        let statement = format!(
            "{} processes are running, and every chain has a certified epoch after {:.1?}",
            cluster.list_process_ids().len(),
            started_at.elapsed()
        );
        check_statement(printer, certified_count == CHAIN_COUNT as usize, statement)?;
        let expected_balances = BTreeMap::from([((SOURCE, wallet), SUPPLY)]);
        let demo = Self { printer, cluster, client, alice, bob, expected_balances };
        demo.check_balances(SOURCE).await?;
        Ok(demo)
    }

    fn check(&self, holds: bool, statement: String) -> Result<(), Failure> {
        check_statement(self.printer, holds, statement)
    }

    /// Returns a payment from Alice to Bob, and expects it in the balances from now on.
    fn plan_payment(
        &mut self,
        destination: ChainId,
        amount: u128,
        claim_mode: ClaimMode,
    ) -> Output {
        *self.expected_balances.entry((SOURCE, self.alice.get_address())).or_default() -= amount;
        *self.expected_balances.entry((destination, self.bob)).or_default() += amount;
        Output {
            destination,
            recipient: self.bob,
            token: TOKEN,
            amount: Amount(amount),
            claim_mode,
            reference: None,
            terms: OutputTerms::Final,
        }
    }

    async fn check_balances(&self, bob_chain: ChainId) -> Result<(), Failure> {
        let (mut statements, mut holds) = (Vec::new(), true);
        for (name, chain, wallet) in
            [("Alice", SOURCE, self.alice.get_address()), ("Bob", bob_chain, self.bob)]
        {
            let expected = self.expected_balances.get(&(chain, wallet)).copied().unwrap_or(0);
            let found = self.client.get_balance(chain, wallet, TOKEN).await?.0;
            holds &= found == expected;
            let mismatch =
                if found == expected { String::new() } else { format!(" (found {found})") };
            statements.push(format!("{name} holds {expected} on chain {chain}{mismatch}"));
        }
        self.check(holds, statements.join(", and "))
    }

    async fn settle_automatic_transfer(&mut self) -> Result<(), Failure> {
        print_step(self.printer, "2. Automatic transfer: Alice sends 100 to Bob on chain 1")?;
        let output = self.plan_payment(ChainId(1), 100, ClaimMode::Automatic);
        let started_at = Instant::now();
        let receipt =
            self.client.withdraw(&self.alice, SOURCE, generate_transfer_id(), vec![output]).await?;
        let credit = &self.client.wait_for_settlement(&receipt).await?[0];
        let statement = format!(
            "certified in epoch {} of chain {SOURCE} and credited in epoch {} of chain {}, in {:.0?}",
            receipt.certificate.header.height,
            credit.certificate.header.height,
            output.destination,
            started_at.elapsed()
        );
        self.check(receipt.get_exits() == [credit.exit], statement)?;
        self.check_balances(output.destination).await
    }

    async fn settle_manual_transfer(&mut self) -> Result<(ClaimBundle, ClaimReceipt), Failure> {
        print_step(self.printer, "3. Manual transfer: Alice sends 250 to Bob on chain 2")?;
        let output = self.plan_payment(ChainId(2), 250, ClaimMode::Manual);
        let action = Action::Withdraw { outputs: vec![output] };
        let signed =
            self.alice.sign_action(&self.client, SOURCE, generate_transfer_id(), action).await?;
        let exit = self.client.submit(signed.clone()).await?.get_exits()[0];
        let is_waiting = matches!(
            self.client.get_transfer_status((&signed).into()).await?,
            TransferStatus::Certified { outputs, .. }
                if matches!(outputs[..], [OutputStatus::ExitCertified(ClaimWait::ManualClaim)])
        );
        let claim = self.client.get_claim(exit.destination, SOURCE, exit.position).await?;
        let statement =
            format!("the exit at position {} is certified and unclaimed", exit.position);
        self.check(is_waiting && claim.is_none(), statement)?;

        let bundle = crate::claims::fetch_bundle(&self.client, SOURCE, exit.position, 1).await?;
        let receipt = self.client.claim(&bundle).await?.remove(0)?;
        let height = receipt.certificate.header.height;
        let statement = format!("a claim with its proof is credited in epoch {height} of chain 2");
        self.check(receipt.exit == exit, statement)?;
        self.check_balances(output.destination).await?;
        Ok((bundle, receipt))
    }

    async fn kill_sequencer(&mut self, chain: ChainId) -> Result<(), Failure> {
        let count = FAILOVER_TRANSFER_COUNT;
        let title =
            format!("4. Kill the sequencer of chain {chain} during {count} transfers of 1 to it");
        print_step(self.printer, &title)?;
        let outputs =
            Vec::from_iter((0..count).map(|_| self.plan_payment(chain, 1, ClaimMode::Automatic)));
        let sequencer = self.cluster.find_leader(GroupId::Chain(chain), LEADER_TIMEOUT).await?;
        let (client, alice) = (&self.client, &self.alice);
        let mut transfers = FuturesUnordered::from_iter(outputs.into_iter().zip(0..).map(
            |(output, index)| async move {
                tokio::time::sleep(FAILOVER_TRANSFER_INTERVAL * index).await;
                client
                    .wait_for_settlement(
                        &client
                            .withdraw(alice, SOURCE, generate_transfer_id(), vec![output])
                            .await?,
                    )
                    .await
            },
        ));
        let mut credits = transfers.next().await.expect("there are transfers")?;
        self.cluster.kill_node(sequencer)?;
        let killed_at = Instant::now();
        credits.extend(transfers.try_concat().await?);
        let elapsed = killed_at.elapsed();

        let successor = self.cluster.find_leader(GroupId::Chain(chain), LEADER_TIMEOUT).await?;
        self.check(
            successor != sequencer,
            format!("{sequencer} got SIGKILL, and {successor} took over"),
        )?;
        credits.sort_by_key(|credit| credit.exit.position);
        credits.dedup_by_key(|credit| credit.exit.position);
        let statement =
            format!("all {count} transfers settled, the last {elapsed:.1?} after the kill");
        self.check(credits.len() == count as usize, statement)?;
        self.check_balances(chain).await
    }

    async fn repeat_claim(
        &self,
        bundle: &ClaimBundle,
        first: &ClaimReceipt,
    ) -> Result<(), Failure> {
        print_step(self.printer, "5. Submit the manual claim again, to the new sequencer")?;
        let second = self.client.claim(bundle).await?.remove(0)?;
        let height = first.certificate.header.height;
        self.check(
            second == *first,
            format!("the answer is the first receipt, of epoch {height}"),
        )?;
        self.check_balances(bundle.destination).await
    }

    async fn audit_chains(&self) -> Result<(), Failure> {
        print_step(
            self.printer,
            "6. Audit every chain: witnesses, certificates, signatures, balances",
        )?;
        let mut balances = BTreeMap::new();
        for chain in (0..CHAIN_COUNT).map(ChainId) {
            let auditor = audit_chain(&self.client, chain, |_, _| {}).await?;
            let totals = auditor.get_totals();
            let statement = format!(
                "chain {chain} passes: epochs {}, exits {}, claims {}",
                totals.epoch_count, totals.exit_count, totals.claim_count
            );
            self.check(totals.epoch_count > 0, statement)?;
            let replayed = auditor.iterate_balances();
            balances.extend(replayed.map(|(wallet, _, amount)| ((chain, wallet), amount.0)));
        }
        let holds = balances == self.expected_balances && balances.values().sum::<u128>() == SUPPLY;
        self.check(holds, format!("the replayed balances are those above, and add up to {SUPPLY}"))
    }
}
