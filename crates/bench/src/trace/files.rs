//! Reads and writes the four files of a trace directory.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::Path;

use buttonwood_protocol::ChainId;
use buttonwood_protocol::limits::MAX_CHAINS;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::table::{Field, read_table};
use super::{Account, Accounts, Allocation, Fault, NEVER_MS, Trace, TraceError, Transfer};
use crate::output_file::{OptionalField, write_csv, write_large_csv};
use crate::scenario::{GenerateOptions, generate_trace};

const GENESIS_COLUMNS: [&str; 4] = ["chain", "wallet", "token", "amount"];
const TRANSFER_COLUMNS: [&str; 8] = [
    "time_ms",
    "source_chain",
    "sender",
    "destination_chain",
    "recipient",
    "token",
    "amount",
    "claim_delay_ms",
];
pub(super) const FAULT_COLUMNS: [&str; 5] =
    ["time_ms", "action", "target", "duration_ms", "argument"];

/// `trace.json`. Other keys describe where the trace came from, and are ignored.
#[derive(Serialize, Deserialize)]
struct Description {
    chain_count: u32,
    #[serde(default)]
    filler_token: u32,
    #[serde(default)]
    reserved_wallet_by_chain: Option<ReservedWallets>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    exit_quota: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    derived_rows: Option<Derivation>,
}

/// Stands for `genesis.csv` and `transfers.csv`.
#[derive(Serialize, Deserialize)]
struct Derivation {
    options: GenerateOptions,
    /// Another release or machine might derive other rows.
    checksum: u32,
}

impl Derivation {
    fn derive_trace(&self) -> Result<Trace, String> {
        let trace =
            generate_trace(&self.options).map_err(|error| format!("derived_rows: {error}"))?;
        match trace.compute_checksum() == self.checksum {
            true => Ok(Trace { faults: Vec::new(), ..trace }),
            false => {
                Err("this program derives other rows than the one that wrote the trace".into())
            }
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "reserved_wallet_by_chain must be an array of wallet indexes or an object of them"
)]
enum ReservedWallets {
    Array(Vec<Option<u64>>),
    Object(BTreeMap<String, u64>),
}

pub(super) fn parse_chain(field: Field, chain_count: u32) -> Result<ChainId, String> {
    let chain = Some(field.parse()?).filter(|chain| *chain < chain_count).map(ChainId);
    chain.ok_or_else(|| field.build_error(format!("chain_count is {chain_count}")))
}

fn read_description(path: &Path) -> Result<Description, String> {
    let text = fs::read_to_string(path).map_err(|error| error.to_string())?;
    serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| error.to_string())
}

/// Returns a trace without rows.
fn start_trace(description: &Description, accounts: &mut Accounts) -> Result<Trace, String> {
    let Description { chain_count, filler_token, exit_quota, .. } = *description;
    if !(1..=MAX_CHAINS).contains(&(chain_count as usize)) {
        return Err(format!("chain_count {chain_count} is invalid: expected 1 to {MAX_CHAINS}"));
    }
    if exit_quota == Some(0) {
        return Err("exit_quota 0 is invalid: expected at least 1".into());
    }
    let wallets = match description.reserved_wallet_by_chain.clone() {
        Some(ReservedWallets::Array(wallets)) => (wallets.into_iter().enumerate())
            .filter_map(|(chain, wallet)| Some((chain.to_string(), wallet?)))
            .collect(),
        Some(ReservedWallets::Object(wallets)) => Vec::from_iter(wallets),
        None => Vec::new(),
    };
    let mut reserved_accounts = vec![None; chain_count as usize];
    for (text, wallet) in wallets {
        let field = Field { name: "reserved_wallet_by_chain's chain", text: text.trim() };
        let chain = parse_chain(field, chain_count)?;
        reserved_accounts[chain.0 as usize] = Some(accounts.intern(chain, wallet));
    }
    Ok(Trace { chain_count, filler_token, reserved_accounts, exit_quota, ..Trace::default() })
}

impl Trace {
    pub fn read(directory: &Path) -> Result<Self, TraceError> {
        // Most traces number their wallets from 0, and fund each.
        let genesis_bytes =
            fs::metadata(directory.join("genesis.csv")).map_or(0, |file| file.len());
        let mut accounts = Accounts::new(genesis_bytes as usize / "0,0,0,0\n".len());
        let path = directory.join("trace.json");
        let build_error = |cause| TraceError::for_file(&path, cause);
        let description = read_description(&path).map_err(build_error)?;
        let mut trace = start_trace(&description, &mut accounts).map_err(build_error)?;
        if let Some(derivation) = &description.derived_rows {
            let derived = derivation.derive_trace().map_err(build_error)?;
            trace = Self { exit_quota: trace.exit_quota, ..derived };
        } else {
            trace.read_genesis(&directory.join("genesis.csv"), &mut accounts)?;
            trace.read_transfers(&directory.join("transfers.csv"), &mut accounts)?;
            trace.accounts = accounts.into_vec();
        }
        read_table(&directory.join("faults.csv"), FAULT_COLUMNS, |fields| {
            trace.faults.push(Fault::parse(fields, trace.chain_count)?);
            Ok(())
        })?;
        trace.faults.sort_by_key(|fault| fault.time_ms);
        Ok(trace)
    }

    fn read_genesis(&mut self, path: &Path, accounts: &mut Accounts) -> Result<(), TraceError> {
        let mut supplies = HashMap::<u32, u128>::default();
        read_table(path, GENESIS_COLUMNS, |[chain, wallet, token, amount]| {
            let account = accounts.intern(parse_chain(chain, self.chain_count)?, wallet.parse()?);
            let allocation = Allocation { account, token: token.parse()?, amount: amount.parse()? };
            let supply = supplies.entry(allocation.token).or_default();
            *supply = supply.checked_add(allocation.amount).ok_or_else(|| {
                amount.build_error(format!("the supply of token {} passes 2^128 - 1", token.text))
            })?;
            self.allocations.push(allocation);
            Ok(())
        })
    }

    fn read_transfers(&mut self, path: &Path, accounts: &mut Accounts) -> Result<(), TraceError> {
        read_table(path, TRANSFER_COLUMNS, |fields| {
            let [time, source, sender, destination, recipient, token, amount, delay] = fields;
            let time_ms = time.parse()?;
            if let Some(previous) = self.transfers.last().filter(|row| row.time_ms > time_ms) {
                let cause = format!("the previous row has the later time {}", previous.time_ms);
                return Err(time.build_error(cause));
            }
            let source = parse_chain(source, self.chain_count)?;
            let destination = parse_chain(destination, self.chain_count)?;
            let claim_delay_ms = delay.parse_optional::<u64>()?;
            self.transfers.push(Transfer {
                time_ms,
                source,
                sender: accounts.intern(source, sender.parse()?),
                destination,
                recipient: accounts.intern(destination, recipient.parse()?),
                token: token.parse()?,
                amount: amount.parse()?,
                claim_delay_ms: claim_delay_ms.map(|delay_ms| delay_ms.min(NEVER_MS.into()) as u32),
            });
            Ok(())
        })
    }

    pub fn write(&self, directory: &Path) -> anyhow::Result<()> {
        self.write_files(directory, None)
    }

    /// Writes the `options` that generated the trace, in place of its genesis and rows.
    pub fn write_derivation(
        &self,
        directory: &Path,
        options: GenerateOptions,
    ) -> anyhow::Result<()> {
        self.write_files(directory, Some(Derivation { options, checksum: self.compute_checksum() }))
    }

    fn write_files(
        &self,
        directory: &Path,
        derived_rows: Option<Derivation>,
    ) -> anyhow::Result<()> {
        use anyhow::Context;

        let get_wallet = |account: u32| self.accounts[account as usize].wallet;
        let wallets = self.reserved_accounts.iter().map(|account| account.map(get_wallet));
        let description = Description {
            chain_count: self.chain_count,
            filler_token: self.filler_token,
            reserved_wallet_by_chain: Some(ReservedWallets::Array(wallets.collect())),
            exit_quota: self.exit_quota,
            derived_rows,
        };
        let path = directory.join("trace.json");
        fs::create_dir_all(directory)
            .and_then(|()| fs::write(&path, serde_json::to_string(&description)? + "\n"))
            .with_context(|| format!("cannot write {}", path.display()))?;
        write_csv(&directory.join("faults.csv"), &FAULT_COLUMNS, |file| {
            self.faults.iter().try_for_each(|fault| writeln!(file, "{fault}"))
        })?;
        if description.derived_rows.is_some() {
            return Ok(());
        }
        let (path, count) = (directory.join("genesis.csv"), self.allocations.len());
        write_large_csv(&path, &GENESIS_COLUMNS, count, |file, index| {
            let Allocation { account, token, amount } = self.allocations[index];
            let Account { chain, wallet } = self.accounts[account as usize];
            writeln!(file, "{chain},{wallet},{token},{amount}")
        })?;
        let (path, count) = (directory.join("transfers.csv"), self.transfers.len());
        write_large_csv(&path, &TRANSFER_COLUMNS, count, |file, index| {
            let row @ Transfer { time_ms, source, destination, token, amount, .. } =
                self.transfers[index];
            let (sender, recipient) = (get_wallet(row.sender), get_wallet(row.recipient));
            let delay = OptionalField(row.claim_delay_ms);
            writeln!(
                file,
                "{time_ms},{source},{sender},{destination},{recipient},{token},{amount},{delay}"
            )
        })
    }
}
