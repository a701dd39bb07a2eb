//! `deploy`: the operator's commands for a network on several hosts.

mod upgrade;
mod zone_report;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_client::ErrorCode;
use buttonwood_deployment::{
    ControllerOptions, Deployment, HostAddresses, NodeHealth, Operator, RegistryAdmin, Topology,
    ZoneModel, raise_open_file_limit,
};
use buttonwood_protocol::{ChainId, NodeId};
use clap::{Args, Subcommand};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::Instant;

use self::upgrade::finalize_upgrade;
use self::zone_report::describe_zone_losses;
use crate::archive_status::fetch_archive_report;
use crate::arguments::GlobalOptions;
use crate::backup::{back_up_network, verify_network_backup};
use crate::failure::{Failure, FailureClass};
use crate::operator::add_publication;
use crate::output::print_notice;
use crate::placement::{apply_topology_file, run_controller};
use crate::recovery::{ArchiveArguments, AssembleArguments, assemble_backup, extract_chain};

/// `deploy status` names this many of a host's nodes that are not ready.
const MAX_LISTED_PROBLEMS: usize = 3;
const STRANDED_CAUSE: &str = "it ran on the replaced machine but is in no bundle, so its \
    member must move it with `buttonwood member replace`";

#[derive(Args)]
pub struct DeployArguments {
    #[command(subcommand)]
    command: DeployCommand,
}

#[derive(Subcommand)]
enum DeployCommand {
    /// Create a network from a topology file, and write each host's bundle
    Generate {
        topology_file: PathBuf,
        /// Accept that one of several zones holds two replicas of a group, so that its loss stops the group
        #[arg(long)]
        accept_zone_majority: bool,
    },
    /// Initialize the Raft groups once every host runs, and wait until ready; safe to repeat
    Init {
        /// Initialize from a copy of the generated directory; this resets a network that has run
        #[arg(long)]
        force: bool,
    },
    /// Print each host's sequencers, and the nodes that are down or behind; fail if there are any
    Status {
        /// Also measure the hosts, and say whether this topology's other zones could carry a lost one's load
        #[arg(long, value_name = "FILE")]
        topology: Option<PathBuf>,
    },
    /// Wait until every node runs and has caught up, so that any one host may be stopped
    Wait {
        /// Wait only for this host's nodes
        #[arg(long)]
        host: Option<String>,
    },
    /// End a rolling upgrade, after which the previous release no longer starts; safe to repeat
    FinalizeUpgrade {
        /// Only print which hosts and members still run the previous release
        #[arg(long)]
        dry_run: bool,
    },
    /// Bring the running network to an edited topology file; safe to repeat
    Apply {
        topology_file: PathBuf,
        /// Only print the plan
        #[arg(long)]
        dry_run: bool,
        /// Accept that one of several zones gets two replicas of a group, so that its loss stops the group
        #[arg(long)]
        accept_zone_majority: bool,
    },
    /// Serve the hosts' bundles, rebuild dead hosts and move sequencers by load, until SIGTERM or Ctrl-C
    Controller {
        /// How long a host must be silent before its nodes are rebuilt on the others
        #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(5..))]
        dead_host_seconds: u32,
        /// Move no sequencer off a host whose nodes need less than this percentage of its cores
        #[arg(long, default_value_t = 50)]
        busy_host_percent: u32,
    },
    /// Copy the running network at one consistent cut, without any key, and verify the copy
    Backup {
        /// A new directory
        #[arg(long, value_name = "DIRECTORY")]
        output_directory: PathBuf,
        /// An earlier backup, whose history is hard-linked instead of copied again
        #[arg(long, value_name = "DIRECTORY")]
        base_directory: Option<PathBuf>,
        /// Also copy this chain from the replicas that its member runs; can be repeated
        #[arg(long = "member-chain", value_name = "CHAIN")]
        member_chains: Vec<ChainId>,
    },
    /// Write a backup at the newest cut that the log archive, backups and surviving disks hold together
    AssembleBackup(AssembleArguments),
    /// Write what the log archive holds of one chain as a replica's backup, for `rebuild`
    ExtractChain {
        #[arg(long)]
        chain: ChainId,
        #[arg(long, value_name = "FILE")]
        output_file: PathBuf,
        #[command(flatten)]
        archive: ArchiveArguments,
    },
    /// Check, without a network or keys, that a backup restores every chain to its cut
    VerifyBackup {
        backup_directory: PathBuf,
        /// Where the trial restores are written [default: the temporary directory]
        #[arg(long, value_name = "DIRECTORY")]
        scratch_directory: Option<PathBuf>,
    },
    /// Write the bundle of a new machine that takes over a dead host's nodes
    ReplaceHost {
        host: String,
        /// The new machine's host name or IP address
        #[arg(long)]
        address: String,
        /// The new host's name [default: the old one]
        #[arg(long)]
        name: Option<String>,
        /// Where clients reach its gateways [default: --address]
        #[arg(long)]
        public_address: Option<String>,
        /// The IP address on which its nodes listen [default: every interface]
        #[arg(long)]
        listen_address: Option<IpAddr>,
    },
}

pub async fn run_command(
    arguments: DeployArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let root = options.deployment.as_deref().unwrap_or(Path::new("deployment"));
    let deadline = Instant::now() + options.get_timeout();
    raise_open_file_limit();
    match arguments.command {
        DeployCommand::Generate { topology_file, accept_zone_majority } => {
            generate_bundles(&topology_file, root, accept_zone_majority)
        }
        DeployCommand::Init { force } => {
            let deployment = open_deployment(root).await?;
            if !force {
                deployment.check_is_not_early_copy().map_err(Failure::from_admin_error)?;
            }
            let operator = Operator::new(&deployment)?;
            operator.check_archive_is_unused(deadline).await.map_err(Failure::from_admin_error)?;
            operator.initialize_network(deadline).await.map_err(Failure::from_admin_error)?;
            operator.wait_until_ready(deadline).await.map_err(Failure::from_admin_error)?;
            Ok(json!({ "state": "ready", "gateways": deployment.list_gateway_urls() }))
        }
        DeployCommand::Status { topology } => {
            let topology = topology.as_deref().map(Topology::read).transpose()?;
            get_status(&open_with_hosts(root).await?, topology.as_ref().map(ZoneModel::new)).await
        }
        DeployCommand::Wait { host } => {
            let deployment = open_with_hosts(root).await?;
            let (mut nodes, is_whole_network) = (Vec::new(), host.is_none());
            for host in host.map_or_else(|| deployment.list_hosts(), |host| vec![host]) {
                nodes.extend(list_checked_nodes(&deployment, &host)?);
            }
            let (operator, node_count) = (Operator::new(&deployment)?, nodes.len());
            operator
                .wait_until_caught_up(nodes, deadline)
                .await
                .map_err(Failure::from_admin_error)?;
            if is_whole_network {
                let wait = operator.wait_until_time_is_confirmed(deadline);
                wait.await.map_err(Failure::from_admin_error)?;
            }
            Ok(json!({ "state": "caught up", "node_count": node_count }))
        }
        DeployCommand::FinalizeUpgrade { dry_run } => {
            finalize_upgrade(&open_deployment(root).await?, dry_run, deadline).await
        }
        DeployCommand::Apply { topology_file, dry_run, accept_zone_majority } => {
            apply_topology_file(
                &open_with_hosts(root).await?,
                &topology_file,
                dry_run,
                accept_zone_majority,
                options.get_timeout(),
            )
            .await
        }
        DeployCommand::Controller { dead_host_seconds, busy_host_percent } => {
            let dead_host_timeout = Duration::from_secs(dead_host_seconds.into());
            let options = ControllerOptions { dead_host_timeout, busy_host_percent };
            run_controller(&Deployment::open(root)?, options).await
        }
        DeployCommand::Backup { output_directory, base_directory, member_chains } => {
            back_up_network(
                &open_deployment(root).await?,
                &output_directory,
                base_directory.as_deref(),
                &member_chains,
                options,
            )
            .await
        }
        DeployCommand::AssembleBackup(arguments) => {
            assemble_backup(&Deployment::open(root)?, arguments).await
        }
        DeployCommand::ExtractChain { chain, output_file, archive } => {
            extract_chain(&Deployment::open(root)?, chain, &output_file, archive).await
        }
        DeployCommand::VerifyBackup { backup_directory, scratch_directory } => {
            verify_network_backup(&backup_directory, scratch_directory, options).await
        }
        DeployCommand::ReplaceHost { host, address, name, public_address, listen_address } => {
            let name = name.as_ref().unwrap_or(&host);
            let addresses = HostAddresses { address, public_address, listen_address };
            replace_host(root, &host, name, &addresses).await
        }
    }
}

async fn replace_host(
    root: &Path,
    old_host: &str,
    new_host: &str,
    addresses: &HostAddresses,
) -> Result<Value, Failure> {
    let mut deployment = open_deployment(root).await?;
    let operator = Operator::new(&deployment)?;
    let is_repeat = operator.has_replaced_host(old_host, new_host, addresses).await;
    let is_repeat = is_repeat.map_err(Failure::from_admin_error)?;
    let (is_old_host_running, floors) = if is_repeat {
        print_notice(&format!(
            "{old_host} has been replaced already, so its bundle is unchanged; for new keys, stop \
             {new_host} and replace it"
        ));
        let is_running = operator.probe_predecessors(&deployment.list_host_nodes(new_host)?).await;
        (is_running.map_err(Failure::from_admin_error)?, Default::default())
    } else {
        let nodes = deployment.list_host_nodes(old_host).map_err(Failure::from_admin_error)?;
        let probes = join_all(nodes.iter().map(|node| operator.probe_node(*node)));
        // In sequence, because a node keeps only one of the operator's connections for pulls.
        let find_floors = async {
            operator.check_replacement_keys(&nodes).await?;
            operator.find_incarnation_floors(&nodes).await
        };
        let (probes, floors) = tokio::join!(probes, find_floors);
        (probes.iter().any(Result::is_ok), floors.map_err(Failure::from_admin_error)?)
    };
    // After its rename, an interrupted command may still have to enroll the host.
    deployment = deployment
        .replace_host_with_floors(old_host, new_host, addresses, &floors)
        .map_err(Failure::from_admin_error)?;
    let nodes = deployment.list_host_nodes(new_host)?;
    let stranded =
        Vec::from_iter(deployment.list_stranded_replicas(new_host).iter().map(NodeId::to_string));
    stranded.iter().for_each(|node| print_notice(&format!("{node}: {STRANDED_CAUSE}")));
    let report = json!({
        "bundle": deployment.get_bundle_directory(new_host).display().to_string(),
        "node_count": nodes.len(),
        "gateways": deployment.list_gateway_urls(),
        "is_repeat": is_repeat,
        "is_old_host_running": is_old_host_running,
        "stranded_replicas": stranded,
    });
    // The new records shut the old nodes out. While another host is down, that would stop groups.
    if is_old_host_running {
        print_notice(&format!(
            "{old_host} still runs, and takes part until the new host starts; to shut it out now, \
             run `buttonwood operator publish`"
        ));
        return Ok(report);
    }
    let publication = RegistryAdmin::publish_records(&deployment, &nodes).await;
    Ok(add_publication(report, publication.map_err(Failure::from_admin_error)?))
}

/// After an interrupted rotation of the operator's key, the nodes refuse the key in the files.
async fn open_deployment(root: &Path) -> Result<Deployment, Failure> {
    let deployment = RegistryAdmin::complete_interrupted_rotation(&Deployment::open(root)?).await;
    deployment.map_err(Failure::from_admin_error)
}

/// Returns the nodes that must be ready for `host` to count as ready.
fn list_checked_nodes(deployment: &Deployment, host: &str) -> Result<Vec<NodeId>, Failure> {
    let nodes = deployment.list_host_nodes(host).map_err(Failure::from_admin_error)?;
    Ok([deployment.list_stranded_replicas(host), nodes].concat())
}

/// A check of no host would always succeed.
async fn open_with_hosts(root: &Path) -> Result<Deployment, Failure> {
    let deployment = open_deployment(root).await?;
    if deployment.list_hosts().is_empty() {
        let message = format!(
            "{} has no bundle in hosts/; expected the directory that `deploy generate` wrote",
            root.display()
        );
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    Ok(deployment)
}

/// `counts` are of groups, by zone.
pub fn check_zone_majorities(counts: &BTreeMap<String, usize>) -> Result<(), Failure> {
    let zones =
        Vec::from_iter(counts.iter().map(|(zone, count)| format!("{count} in zone {zone:?}")));
    if zones.is_empty() {
        return Ok(());
    }
    let message = format!(
        "groups would have a majority of their replicas in one zone ({}), so the loss of that zone stops them \
         until a recovery, which can lose confirmed payments; use three zones, or pass \
         --accept-zone-majority",
        zones.join(", ")
    );
    Err(Failure::new(FailureClass::Usage, "ZONE_HOLDS_MAJORITY", message))
}

fn generate_bundles(
    topology_file: &Path,
    root: &Path,
    accepts_zone_majority: bool,
) -> Result<Value, Failure> {
    if Deployment::exists(root) {
        let message = format!(
            "{} already holds a network, whose keys cannot be recreated; choose another --deployment",
            root.display()
        );
        return Err(Failure::new(FailureClass::Usage, "DEPLOYMENT_EXISTS", message));
    }
    let topology = Topology::read(topology_file)?;
    if !accepts_zone_majority {
        check_zone_majorities(
            &topology.count_zone_majorities().map_err(Failure::from_admin_error)?,
        )?;
    }
    let (hosts, zone_model) = (topology.hosts.clone(), ZoneModel::new(&topology));
    if topology.spec.object_store.is_some() && !topology.spec.has_archiver() {
        print_notice(
            "the network has no archiver, because credentials_directory lacks archiver.toml",
        );
    }
    Deployment::remove_incomplete(root)?;
    let deployment = topology.generate(root).map_err(Failure::from_admin_error)?;
    let hosts = hosts.iter().map(|host| {
        let nodes = deployment.list_host_nodes(&host.name).unwrap_or_default();
        let (replicas, hub_nodes): (Vec<NodeId>, _) =
            nodes.iter().partition(|node| node.get_chain().is_some());
        json!({
            "host": host.name,
            "zone": host.zone,
            "chain_replicas": replicas.len(),
            "hub_nodes": Vec::from_iter(hub_nodes.iter().map(NodeId::to_string)).join(" "),
        })
    });
    Ok(json!({
        "network": deployment.get_network_id().to_string(),
        "directory": deployment.get_root().display().to_string(),
        "hosts": Vec::from_iter(hosts),
        "zone_losses": describe_zone_losses(&zone_model, &deployment, None)?,
        "gateways": deployment.list_gateway_urls(),
    }))
}

async fn get_status(
    deployment: &Deployment,
    zone_model: Option<ZoneModel>,
) -> Result<Value, Failure> {
    // First, because the check of every node is a load too.
    let mut zone_losses = None;
    if let Some(model) = &zone_model {
        let busy_fractions = Operator::new(deployment)?.measure_busy_fractions().await;
        zone_losses = Some(describe_zone_losses(model, deployment, Some(&busy_fractions))?);
    }
    let host_nodes =
        deployment.list_hosts().into_iter().map(|host| list_checked_nodes(deployment, &host));
    let nodes = host_nodes.collect::<Result<Vec<_>, _>>()?.concat();
    let health = Operator::new(deployment)?.check_health(&nodes).await;
    let (mut hosts, mut problems, mut problem_count) = (Vec::new(), Vec::new(), 0);
    for host in deployment.list_hosts() {
        let nodes = list_checked_nodes(deployment, &host)?;
        let leaders = nodes.iter().filter(|node| health[node] == NodeHealth::Leader);
        let (sequencers, hub_leaders): (Vec<NodeId>, _) =
            leaders.partition(|node| node.get_chain().is_some());
        let host_problems = Vec::from_iter(nodes.iter().filter_map(|node| {
            let NodeHealth::NotReady(cause) = &health[node] else { return None };
            let cause = match deployment.get_host_name(*node) {
                Some(_) => cause.clone(),
                None => format!("{STRANDED_CAUSE}; {cause}"),
            };
            Some(json!({ "host": host, "node": node.to_string(), "cause": cause }))
        }));
        hosts.push(json!({
            "host": host,
            "nodes": nodes.len(),
            "ready": nodes.len() - host_problems.len(),
            "sequencers": sequencers.len(),
            "leads_aggregator": !hub_leaders.is_empty(),
        }));
        problem_count += host_problems.len();
        problems.extend(host_problems.into_iter().take(MAX_LISTED_PROBLEMS));
    }
    let mut report = json!({ "hosts": hosts, "problems": problems });
    if let Some(archive) = fetch_archive_report(deployment).await {
        report["archive"] = archive.fields;
    }
    if let Some(zone_losses) = zone_losses {
        report["zone_losses"] = zone_losses;
    }
    if problem_count == 0 {
        return Ok(report);
    }
    let message = format!("{problem_count} of {} nodes are down or behind", nodes.len());
    Err(Failure::new(FailureClass::Retriable, "NOT_READY", message).with_partial_report(report))
}
