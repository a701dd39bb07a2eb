//! `sweep`: moves the wallets of a draining chain to the same addresses on its successor.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_protocol::limits::MAX_WITHDRAWAL_OUTPUTS;
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimMode, Output, OutputTerms, TokenId, WalletState,
};
use clap::Args;
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::failure::{Failure, FailureClass};
use crate::signer::Signer;
use crate::signing::KeyArguments;
use crate::views::add_amount;

/// Wallets can pay each other during a pass, so passes repeat until one finds nothing to move.
const MAX_PASSES: usize = 10;
/// A report lists this many of the balances that stay.
const MAX_LISTED_BALANCES: usize = 100;

#[derive(Args)]
#[command(mut_arg("prepare", |argument| argument.hide(true)))]
pub struct SweepArguments {
    #[command(flatten)]
    key: KeyArguments,
    /// The draining chain
    #[arg(long, env = "BUTTONWOOD_CHAIN")]
    chain: ChainId,
}

struct Sweep {
    signer: Signer,
    successor: ChainId,
    /// By token, the number and the sum of the balances that this run has moved.
    totals: BTreeMap<TokenId, (u64, Amount)>,
    /// The balances that the last pass has left, and the first of them with the cause.
    remaining_count: u64,
    remaining: Vec<Value>,
}

pub async fn run_command(
    SweepArguments { key, chain }: SweepArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    if key.prepare.is_some() {
        let message = "a sweep signs many operations, so it takes --signer instead of --prepare";
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    let wallet = key.open_wallet(false, options)?;
    let signer = Signer { client: connect(options).await?, wallet, chain };
    signer.confirm_chain().await?;
    let Some(successor) = signer.client.get_registry().find_chain_successor(chain) else {
        let message =
            format!("chain {chain} has no successor; `operator drain-chain --successor` names one");
        return Err(Failure::from_code(ErrorCode::InvalidDestination, message));
    };
    let mut sweep = Sweep {
        signer,
        successor,
        totals: BTreeMap::new(),
        remaining_count: 0,
        remaining: Vec::new(),
    };
    let result = sweep.run_passes().await;
    let registry = sweep.signer.client.get_registry();
    let totals = sweep.totals.iter().map(|(token, (count, amount))| {
        add_amount(json!({ "wallet_count": count }), *token, *amount, &registry)
    });
    let report = json!({
        "chain": chain.0,
        "successor": successor.0,
        "swept": Vec::from_iter(totals),
        "remaining_count": sweep.remaining_count,
        "remaining": sweep.remaining,
    });
    match result {
        Ok(()) => Ok(report),
        Err(failure) => Err(failure.with_partial_report(report)),
    }
}

impl Sweep {
    async fn run_passes(&mut self) -> Result<(), Failure> {
        let mut cause =
            format!("wallets still changed after {MAX_PASSES} passes; repeat the command");
        for _ in 0..MAX_PASSES {
            if self.run_pass().await? {
                continue;
            }
            if self.remaining_count == 0 {
                return Ok(());
            }
            cause = format!(
                "{} balances stay on the chain; `remaining` says why",
                self.remaining_count
            );
            break;
        }
        Err(Failure::new(FailureClass::Incomplete, "SWEEP_INCOMPLETE", cause))
    }

    /// Returns whether it has found a balance to move.
    async fn run_pass(&mut self) -> Result<bool, ApiError> {
        let (mut after, mut has_found) = (None, false);
        (self.remaining_count, self.remaining) = (0, Vec::new());
        let record = self.signer.client.get_registry().get_chain(self.signer.chain).cloned();
        let burst_exits = record.map_or(1, |record| record.quota.get_burst_exits());
        let max_output_count = burst_exits.min(MAX_WITHDRAWAL_OUTPUTS as u64) as usize;
        loop {
            let page = self.signer.client.list_chain_balances(self.signer.chain, after).await?;
            let Some(&(wallet, token, _)) = page.last() else { return Ok(has_found) };
            after = Some((wallet, token));
            for outputs in self.select_outputs(&page).await?.chunks(max_output_count) {
                has_found = true;
                self.submit_outputs(outputs).await?;
            }
        }
    }

    /// Leaves out the tokens that the successor refuses, and the wallets whose block it would lift.
    async fn select_outputs(
        &mut self,
        balances: &[(Address, TokenId, Amount)],
    ) -> Result<Vec<Output>, ApiError> {
        let (client, chain, successor) = (&self.signer.client, self.signer.chain, self.successor);
        let mut outputs =
            Vec::from_iter(balances.iter().map(|&(recipient, token, amount)| Output {
                destination: successor,
                recipient,
                token,
                amount,
                claim_mode: ClaimMode::Automatic,
                reference: None,
                terms: OutputTerms::Sweep,
            }));
        let mut refusals = BTreeMap::new();
        for (token, output) in BTreeMap::from_iter(outputs.iter().map(|it| (it.token, it))) {
            match client.check_destinations(chain, [output]).await {
                Err(error) if error.code == ErrorCode::RefusedByPolicy => {
                    refusals.insert(token, error.message);
                }
                result => result?,
            }
        }
        let wallets = BTreeSet::from_iter(outputs.iter().map(|output| output.recipient));
        let mut blocked = self.select_blocked(chain, &wallets).await?;
        if !client.get_registry().lacks_replicas(successor) {
            blocked = &blocked - &self.select_blocked(successor, &blocked).await?;
        }
        let registry = client.get_registry();
        outputs.retain(|&Output { recipient, token, amount, .. }| {
            let cause = match refusals.get(&token) {
                Some(refusal) => refusal.clone(),
                None if blocked.contains(&recipient) => {
                    format!("the wallet is blocked here, but not on chain {successor}")
                }
                None => return true,
            };
            self.remaining_count += 1;
            if self.remaining.len() < MAX_LISTED_BALANCES {
                let row = json!({ "wallet": recipient.to_string(), "cause": cause });
                self.remaining.push(add_amount(row, token, amount, &registry));
            }
            false
        });
        Ok(outputs)
    }

    async fn select_blocked(
        &self,
        chain: ChainId,
        wallets: &BTreeSet<Address>,
    ) -> Result<BTreeSet<Address>, ApiError> {
        if wallets.is_empty() {
            return Ok(BTreeSet::new());
        }
        let wallets = Vec::from_iter(wallets.iter().copied());
        let states = self.signer.client.get_wallet_states(chain, &wallets).await?.states;
        let blocked = wallets.into_iter().zip(states).filter(|(_, it)| *it == WalletState::Blocked);
        Ok(blocked.map(|(wallet, _)| wallet).collect())
    }

    async fn submit_outputs(&mut self, outputs: &[Output]) -> Result<(), ApiError> {
        let Signer { client, wallet, chain } = &self.signer;
        let action = Action::Withdraw { outputs: outputs.to_vec() };
        match client.submit(client.sign_action(&**wallet, *chain, None, action).await?).await {
            // A wallet has spent since the listing, so one that is busy holds up only its own half.
            Err(error) if error.code == ErrorCode::InsufficientBalance => {
                let (left, right) = outputs.split_at(outputs.len() / 2);
                if !left.is_empty() {
                    Box::pin(self.submit_outputs(left)).await?;
                    Box::pin(self.submit_outputs(right)).await?;
                }
            }
            result => {
                result?;
                for output in outputs {
                    let (count, sum) = self.totals.entry(output.token).or_default();
                    (*count, *sum) = (*count + 1, Amount(sum.0.saturating_add(output.amount.0)));
                }
            }
        }
        Ok(())
    }
}
