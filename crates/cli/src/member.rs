//! `member`: how a chain joins a running network without sharing a secret.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use buttonwood_client::ErrorCode;
use buttonwood_deployment::{Admission, Deployment, Member, MonitoringOptions, ReplicaAddresses};
use buttonwood_protocol::{Address, Hash, NetworkId};
use clap::{Args, Subcommand};
use hex::FromHex;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::arguments::{GlobalOptions, parse_address};
use crate::failure::Failure;

#[derive(Args)]
pub struct MemberArguments {
    #[command(subcommand)]
    command: MemberCommand,
}

#[derive(Subcommand)]
enum MemberCommand {
    /// Make a new chain's keys, and write the public request to send to the operator
    Request {
        /// The only wallet that may create and mint the chain's tokens
        #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
        #[arg(required_unless_present = "ledger_hash")]
        token_authority: Option<Address>,
        /// For a chain that runs other software: the ledger_hash of its first header
        #[arg(long, conflicts_with = "token_authority", value_parser = |text: &str| Hash::from_hex(text))]
        ledger_hash: Option<Hash>,
        /// Where nodes and where clients reach a replica; give it three times
        #[arg(long = "replica", value_name = "HOST:PORT,HOST:PORT", value_parser = parse_addresses)]
        replicas: Vec<ReplicaAddresses>,
    },
    /// Check the operator's answer, and write a bundle for each host
    Install {
        admission_file: PathBuf,
        /// Each replica serves its metrics on its node port plus this
        #[arg(long, default_value_t = MonitoringOptions::DEFAULT_PORT_OFFSET, allow_negative_numbers = true)]
        monitoring_port_offset: i32,
        /// The IP address on which they do [default: each replica's own address]
        #[arg(long)]
        monitoring_listen_address: Option<IpAddr>,
    },
    /// Initialize the running replicas, and wait for the chain's first certificate; safe to repeat
    Init,
    /// End the chain's rolling upgrade, once the operator has ended the network's; safe to repeat
    FinalizeUpgrade,
    /// Change the request so that a replica on a new machine replaces a dead one
    Replace {
        /// The replica's index: 0, 1 or 2
        index: u8,
        /// Where nodes and where clients reach the new replica
        #[arg(long, value_name = "HOST:PORT,HOST:PORT", value_parser = parse_addresses)]
        replica: ReplicaAddresses,
    },
}

fn parse_addresses(text: &str) -> Result<ReplicaAddresses, std::convert::Infallible> {
    let mut addresses = text.splitn(2, ',').map(|address| address.trim().to_owned());
    Ok((addresses.next().unwrap_or_default(), addresses.next()))
}

pub async fn run_command(
    arguments: MemberArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let root = options.deployment.as_deref().unwrap_or(Path::new("member"));
    match arguments.command {
        MemberCommand::Request { token_authority, ledger_hash, replicas } => {
            let member = Member::create(root, token_authority, ledger_hash, replicas);
            Ok(describe_request(&member.map_err(Failure::from_admin_error)?))
        }
        MemberCommand::Replace { index, replica } => {
            let mut member = Member::open(root)?;
            member.request_replacement(index, replica).map_err(Failure::from_admin_error)?;
            Ok(describe_request(&member))
        }
        MemberCommand::Install {
            admission_file,
            monitoring_port_offset: port_offset,
            monitoring_listen_address: listen_address,
        } => {
            let admission = Admission::read(&admission_file)?;
            let network = admission.genesis.compute_network_id();
            let expected = find_expected_network(root, options)?;
            if network != expected {
                let message = format!("the admission is to network {network}, not {expected}");
                return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
            }
            let bundles = Member::open(root)?
                .install(&admission, MonitoringOptions { port_offset, listen_address })
                .map_err(Failure::from_admin_error)?;
            let replicas = bundles.iter().map(|(node, bundle)| {
                json!({ "node": node.to_string(), "bundle": bundle.display().to_string() })
            });
            Ok(json!({
                "chain": admission.chain.0,
                "network": network.to_string(),
                "replicas": Vec::from_iter(replicas),
            }))
        }
        MemberCommand::FinalizeUpgrade => {
            let deadline = Instant::now() + options.get_timeout();
            let finalized = Member::open(root)?.finalize_upgrade(deadline).await;
            let (chain, version) = finalized.map_err(Failure::from_admin_error)?;
            Ok(json!({ "chain": chain.0, "format_version": version.0 }))
        }
        MemberCommand::Init => {
            let deadline = Instant::now() + options.get_timeout();
            let (chain, height) = Member::open(root)?
                .initialize_chain(deadline)
                .await
                .map_err(Failure::from_admin_error)?;
            Ok(json!({ "chain": chain.0, "height": height.0 }))
        }
    }
}

/// The network id in an admission proves nothing, because anyone can create a network.
fn find_expected_network(root: &Path, options: &GlobalOptions) -> Result<NetworkId, Failure> {
    let mut directories = [root, options.get_devnet_directory()].into_iter();
    match (options.network, directories.find(|directory| Deployment::exists(directory))) {
        (Some(network), _) => Ok(network),
        (None, Some(directory)) => Ok(Deployment::open(directory)?.get_network_id()),
        (None, None) => {
            let message = "pass --network with the id that the network's operator has published";
            Err(Failure::from_code(ErrorCode::InvalidArgument, message))
        }
    }
}

fn describe_request(member: &Member) -> Value {
    json!({
        "request_file": member.get_request_path().display().to_string(),
        "public_key": member.get_request().key.to_string(),
    })
}
