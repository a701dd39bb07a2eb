//! `operator`: changes to the registry of a running network.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use buttonwood_client::ErrorCode;
use buttonwood_client::messages::chain::WITHDRAWAL_LEASE_DURATION;
use buttonwood_deployment::{AdmissionRequest, Publication, RegistryAdmin};
use buttonwood_protocol::{
    ChainId, CheckerId, KeyHolder, PublicKey, Quota, Registry, Signature, TokenId, TokenListing,
};
use clap::{ArgGroup, Args, Subcommand};
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::chain_rules::{self, AuthorityArguments, OutflowLimitArguments};
use crate::connection::open_deployment;
use crate::devnet::Devnet;
use crate::failure::Failure;
use crate::output::{OutputFile, format_time, print_notice, write_file};
use crate::retirement::{self, RetireArguments};
use crate::views::describe_listings;

/// A report names this many of the nodes that a change has not reached.
const MAX_LISTED_NODES: usize = 20;
const BACKUP_NOTICE: &str = "an earlier backup needs the aggregator's retired key: run `buttonwood \
    deploy backup` now, and copy the deployment directory again";

#[derive(Args)]
pub struct OperatorArguments {
    #[command(subcommand)]
    command: OperatorCommand,
}

#[derive(Subcommand)]
enum OperatorCommand {
    /// Print the registry's keys, checkers, chains and tokens
    Registry,
    /// Admit the chain of a member's request, and write the public file to send back
    AdmitChain {
        request_file: PathBuf,
        #[arg(long, value_name = "FILE")]
        output_file: PathBuf,
        #[arg(long, default_value_t = Quota::default().exits_per_second)]
        exits_per_second: u32,
        #[arg(long, default_value_t = Quota::default().burst_seconds)]
        burst_seconds: u32,
    },
    /// Issue the record of a member's replacement replica, and write the public file to send back
    ReplaceReplica {
        chain: ChainId,
        request_file: PathBuf,
        #[arg(long, value_name = "FILE")]
        output_file: PathBuf,
    },
    /// Stop certifying a chain's epochs
    PauseChain { chain: ChainId },
    /// Pause a chain that is gone, and make the other chains refuse transfers to it
    CloseChain { chain: ChainId },
    /// Make the other chains refuse new transfers to a chain, which keeps running so that it can be emptied
    DrainChain {
        chain: ChainId,
        /// The chain to which its token authority may `sweep` its wallets
        #[arg(long, value_name = "CHAIN")]
        successor: Option<ChainId>,
        /// End the draining
        #[arg(long, conflicts_with = "successor")]
        cancel: bool,
    },
    /// End a closed chain for good, and refund the transfers to it that it has not credited
    RetireChain(RetireArguments),
    /// Certify a paused or closed chain's epochs again
    ResumeChain { chain: ChainId },
    /// Raise chains to protocol version 2, which has references, records and outflow limits. It is irreversible, and
    /// no client of release 0.3.0 or earlier can then read the registry
    #[command(group(ArgGroup::new("selection").required(true)))]
    UpgradeChains {
        #[arg(group = "selection")]
        chains: Vec<ChainId>,
        /// Every chain that runs Buttonwood. Name a chain that runs other software once that is upgraded
        #[arg(long, group = "selection")]
        all: bool,
    },
    /// Change a chain's exit quota
    SetQuota {
        chain: ChainId,
        #[arg(long)]
        exits_per_second: u32,
        /// [default: unchanged]
        #[arg(long)]
        burst_seconds: Option<u32>,
    },
    /// Limit how fast a token can leave a chain, whoever holds that chain's keys
    SetOutflowLimit(OutflowLimitArguments),
    /// Replace a chain's stolen or lost token authority
    ReplaceTokenAuthority {
        #[command(flatten)]
        replacement: AuthorityArguments,
        /// What the chain's holder got from `sign-token-authority` [default: sign with the chain's key
        /// in this deployment]
        #[arg(long, value_name = "SIGNATURE")]
        chain_signature: Option<Signature>,
    },
    /// List a token, so that chains accept it by default; a listing is permanent
    ListToken {
        /// As ISSUER:INDEX
        token: TokenId,
        #[arg(long)]
        symbol: String,
        #[arg(long)]
        decimals: u8,
        /// List the token without its issuer's confirmation that it exists
        #[arg(long)]
        force: bool,
    },
    /// Write a new checker's files, wait until it runs, and add it to the registry
    AddChecker {
        /// The next unused id
        checker: CheckerId,
        /// The host whose bundle gets the checker
        #[arg(long)]
        host: Option<String>,
    },
    /// Remove a checker for good
    RemoveChecker { checker: CheckerId },
    /// Set how many checkers must attest each epoch
    SetThreshold { threshold: u8 },
    /// Revoke a key and install its successor
    RotateKey {
        /// operator, aggregator, chain-N or checker-N
        holder: KeyHolder,
        /// What `add-key` printed; the operator's next key is generated instead
        #[arg(long)]
        public_key: Option<PublicKey>,
        /// Rotate although some of the holder's nodes do not confirm that they hold the key, or for the
        /// operator, although nodes have records that this directory lacks
        #[arg(long)]
        force: bool,
    },
    /// Step checkpoint time forward to the aggregator clock that shows the given time
    SetTime {
        /// The current time in UTC, to within 5 minutes, such as 2027-01-31T14:05:00Z
        #[arg(value_name = "TIME", value_parser = parse_time_ms)]
        time_ms: u64,
    },
    /// Resume a restored network at its cut, and void for good all that was certified after it
    AcceptLoss {
        /// The aggregator's next key, as `add-key aggregator` printed it
        #[arg(long)]
        public_key: PublicKey,
        /// Accept although a chain has not reached the cut, or an aggregator replica lacks the key
        #[arg(long)]
        force: bool,
    },
    /// Send the registry and the node records to every node again
    Publish,
}

#[derive(Args)]
pub struct AddKeyArguments {
    /// aggregator, chain-N or checker-N
    holder: KeyHolder,
    /// The secret key; it is generated if the file does not exist
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Add an existing key file to the aggregator; its key must never have signed a checkpoint
    #[arg(long)]
    force: bool,
}

pub fn add_key(arguments: AddKeyArguments, options: &GlobalOptions) -> Result<Value, Failure> {
    let AddKeyArguments { holder, key_file, force } = arguments;
    let deployment = open_deployment(options, Devnet::open)?;
    let (key, nodes) =
        deployment.add_signing_key(holder, &key_file, force).map_err(Failure::from_admin_error)?;
    let directories = nodes.iter().map(|node| deployment.get_node_directory(*node));
    Ok(json!({
        "holder": holder.to_string(),
        "public_key": key.to_string(),
        "changed_directories": Vec::from_iter(directories.map(|path| path.display().to_string())),
    }))
}

pub async fn run_command(
    arguments: OperatorArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let mut deployment = open_deployment(options, Devnet::open_running)?;
    let timeout = options.get_timeout();
    if let OperatorCommand::Publish = arguments.command {
        // The aggregator may have no leader until its replicas have the records.
        let publish = async {
            deployment = RegistryAdmin::complete_interrupted_rotation(&deployment).await?;
            deployment = deployment.renew_record_signatures()?;
            RegistryAdmin::publish_records(&deployment, &[]).await
        };
        publish.await.map_err(Failure::from_admin_error)?;
    }
    if let OperatorCommand::AcceptLoss { public_key, force } = arguments.command {
        let accepted = RegistryAdmin::accept_loss(&deployment, timeout, public_key, force).await;
        let (loss, publication) = accepted.map_err(Failure::from_admin_error)?;
        print_notice(BACKUP_NOTICE);
        let report = json!({
            "cut_sequence": loss.cut_sequence,
            "lost_from": format_time(loss.cut_time_ms),
            "lost_until": format_time(loss.accepted_at_ms.next_multiple_of(1000)),
            "registry_version": loss.registry_version.0,
        });
        return Ok(add_publication(report, publication));
    }
    let admin =
        &mut RegistryAdmin::open(&deployment, timeout).await.map_err(Failure::from_admin_error)?;
    if let OperatorCommand::Registry = arguments.command {
        return Ok(describe_registry(admin.get_registry()));
    }
    if let OperatorCommand::RetireChain(arguments) = arguments.command {
        return retirement::retire_chain(admin, arguments, options).await;
    }
    let closed_chain = match arguments.command {
        OperatorCommand::CloseChain { chain }
        | OperatorCommand::DrainChain { chain, cancel: false, .. } => Some(chain),
        _ => None,
    };
    let ruled_chain = match &arguments.command {
        OperatorCommand::SetOutflowLimit(limit) => Some(limit.chain),
        OperatorCommand::ReplaceTokenAuthority { replacement, .. } => Some(replacement.chain),
        _ => None,
    };
    let (is_admission, token_issuer) = match arguments.command {
        OperatorCommand::ListToken { token, .. } => (false, Some(token.issuer)),
        ref command => (matches!(command, OperatorCommand::AdmitChain { .. }), None),
    };
    let mut report = apply_change(admin, arguments.command).await?;
    let admitted_chain = report["chain"].as_u64().filter(|_| is_admission);
    let lease_expiry = tokio::time::sleep(WITHDRAWAL_LEASE_DURATION);
    report["registry_version"] = admin.get_registry().get_version().0.into();
    let publication =
        match token_issuer.or(ruled_chain).or(admitted_chain.map(|id| ChainId(id as u32))) {
            Some(chain) => admin.publish_to_hub_and_chain(chain).await,
            None => admin.publish().await,
        };
    let mut unreached_chains =
        publication.unreached_nodes.keys().filter_map(|node| node.get_chain());
    if closed_chain.is_some_and(|closed| unreached_chains.any(|chain| chain != closed)) {
        // A sequencer that has missed the push admits withdrawals to the closed chain until then.
        lease_expiry.await;
    }
    let report = add_publication(report, publication);
    match ruled_chain {
        Some(chain) => chain_rules::wait_for_rules(admin, chain, report).await,
        None => Ok(report),
    }
}

pub fn add_publication(mut report: Value, publication: Publication) -> Value {
    let Publication { updated_count, unreached_nodes } = publication;
    report["updated_node_count"] = updated_count.into();
    report["unreached_node_count"] = unreached_nodes.len().into();
    if !unreached_nodes.is_empty() {
        let nodes = unreached_nodes.iter().take(MAX_LISTED_NODES);
        report["unreached_nodes"] = nodes
            .map(|(node, cause)| json!({ "node": node.to_string(), "cause": cause }))
            .collect();
    }
    report
}

async fn apply_change(
    admin: &mut RegistryAdmin,
    command: OperatorCommand,
) -> Result<Value, Failure> {
    use OperatorCommand::*;
    let result = match command {
        AdmitChain { request_file, output_file, exits_per_second, burst_seconds } => {
            let request = read_request(&request_file, &output_file)?;
            let chain =
                admin.admit_chain(&request, Quota { exits_per_second, burst_seconds }).await;
            return write_admission(admin, chain.map_err(Failure::from_admin_error)?, &output_file);
        }
        ReplaceReplica { chain, request_file, output_file } => {
            let request = read_request(&request_file, &output_file)?;
            admin.check_replica_records(chain).await.map_err(Failure::from_admin_error)?;
            admin.replace_replica(chain, &request).map_err(Failure::from_admin_error)?;
            return write_admission(admin, chain, &output_file);
        }
        SetTime { time_ms } => {
            let time_ms = admin.set_time(time_ms).await.map_err(Failure::from_admin_error)?;
            return Ok(json!({ "checkpoint_time_ms": time_ms }));
        }
        PauseChain { chain } => admin.set_chain_active(chain, false).await,
        CloseChain { chain } => admin.close_chain(chain).await,
        ResumeChain { chain } => admin.set_chain_active(chain, true).await,
        DrainChain { chain, successor, cancel } => {
            admin.set_chain_draining(chain, successor, !cancel).await
        }
        UpgradeChains { mut chains, all } => {
            if all {
                chains = admin.list_upgradable_chains().map_err(Failure::from_admin_error)?;
            }
            admin.upgrade_chains(&chains).await
        }
        SetQuota { chain, exits_per_second, burst_seconds } => {
            admin.set_chain_quota(chain, exits_per_second, burst_seconds).await
        }
        SetOutflowLimit(limit) => return chain_rules::set_outflow_limit(admin, limit).await,
        ReplaceTokenAuthority { replacement, chain_signature } => {
            return chain_rules::replace_token_authority(admin, replacement, chain_signature).await;
        }
        ListToken { token, symbol, decimals, force } => {
            admin.list_token(TokenListing { token, symbol, decimals }, force).await
        }
        AddChecker { checker, host } => admin.add_checker(checker, host.as_deref()).await,
        RemoveChecker { checker } => admin.remove_checker(checker).await,
        SetThreshold { threshold } => admin.set_attestation_threshold(threshold).await,
        RotateKey { holder, public_key, force } => {
            return rotate_key(admin, holder, public_key, force).await;
        }
        Registry | AcceptLoss { .. } | RetireChain(_) | Publish => Ok(()),
    };
    result.map(|()| json!({})).map_err(Failure::from_admin_error)
}

fn parse_time_ms(text: &str) -> Result<u64, String> {
    let time = humantime::parse_rfc3339(text)
        .map_err(|error| format!("{error}; expected UTC, such as 2027-01-31T14:05:00Z"))?;
    Ok(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

async fn rotate_key(
    admin: &mut RegistryAdmin,
    holder: KeyHolder,
    key: Option<PublicKey>,
    is_forced: bool,
) -> Result<Value, Failure> {
    let refuse = |cause| Err(Failure::from_code(ErrorCode::InvalidArgument, cause));
    let result = match (holder, key) {
        (KeyHolder::Operator, None) => {
            if !is_forced {
                admin.check_records_before_rotation().await.map_err(Failure::from_admin_error)?;
            }
            admin.rotate_operator_key().await
        }
        (KeyHolder::Operator, Some(_)) => {
            return refuse("the operator's next key is generated; omit --public-key");
        }
        (_, Some(key)) => admin.rotate_key(holder, key, is_forced).await,
        (_, None) => return refuse("--public-key is required; `buttonwood add-key` prints it"),
    };
    result.map_err(Failure::from_admin_error)?;
    if holder == KeyHolder::Aggregator {
        print_notice(BACKUP_NOTICE);
    }
    let key = admin.get_registry().get_key(holder).map(|key| key.to_string());
    Ok(json!({ "holder": holder.to_string(), "public_key": key }))
}

/// Also checks that `output_file` can be written, before the registry changes.
fn read_request(request_file: &Path, output_file: &Path) -> Result<AdmissionRequest, Failure> {
    OutputFile::create(output_file)?;
    Ok(AdmissionRequest::read(request_file)?)
}

fn write_admission(admin: &RegistryAdmin, chain: ChainId, path: &Path) -> Result<Value, Failure> {
    write_file(path, &admin.build_admission(chain).encode())?;
    Ok(json!({
        "chain": chain.0,
        "network": admin.get_registry().get_network().to_string(),
        "admission_file": path.display().to_string(),
    }))
}

fn describe_registry(registry: &Registry) -> Value {
    let checkers = registry.get_checkers().iter().enumerate().map(|(id, record)| {
        json!({ "checker": id, "is_active": record.is_active, "key": record.key.to_string() })
    });
    let chains =
        (0..).map_while(|id| Some((id, registry.get_chain(ChainId(id))?))).map(|(id, record)| {
            json!({
                "chain": id,
                "is_active": record.is_active,
                "is_closed": record.is_closed,
            "is_draining": record.is_draining,
            "successor": registry.find_chain_successor(ChainId(id)).map(|successor| successor.0),
            "is_retired": record.retired_version.is_some(),
                "protocol_version": 1 + u8::from(record.upgraded_version.is_some()),
                "exits_per_second": record.quota.exits_per_second,
                "burst_seconds": record.quota.burst_seconds,
                "key": record.key.to_string(),
            })
        });
    json!({
        "network": registry.get_network().to_string(),
        "registry_version": registry.get_version().0,
        "operator_key": registry.get_operator_key().to_string(),
        "aggregator_key": registry.get_aggregator_key().0.to_string(),
        "attestation_threshold": registry.get_attestation_threshold(),
        "checkers": Vec::from_iter(checkers),
        "chains": Vec::from_iter(chains),
        "tokens": describe_listings(registry),
        "outflow_limits": chain_rules::describe_outflow_limits(registry),
    })
}
