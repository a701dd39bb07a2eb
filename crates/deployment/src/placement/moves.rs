//! Moves nodes between hosts. A replica's data is copied first, and it moves only while both of its
//! peers have caught up, so its group keeps three full copies and a majority that runs.

use std::collections::BTreeSet;
use std::path::Path;

use buttonwood_messages::aggregator::GetChain;
use buttonwood_protocol::{ChainId, GroupId, Height, NodeId, REPLICA_COUNT, list_replicas};
use futures::future::join_all;
use tokio::time::Instant;

use super::apply::Application;
use super::assignment::renew_generation;
use super::publication::is_node_state;
use super::{NodeMove, PlacementEditor};
use crate::error::refuse_spec;
use crate::files::{PUBLIC_MODE, generate_key, remove_path, replace_file, replace_key_file};
use crate::member::{read_member_file, read_member_replica};
use crate::network_health::{find_unready_peer, list_peers};
use crate::replacement::is_at_host;
use crate::retry::retry_until;
use crate::topology::get_preferred_leader;
use crate::{
    Deployment, DeploymentError, Files, HostRole, HostSpec, NodeConfig, NodeHealth, OldData,
    layout, read_files, write_files,
};

/// Bounds the sequencers that hand over together.
const MAX_BATCH_MOVES: usize = 48;
/// Bounds the copies that one host sends or receives at a time.
const MAX_BATCH_MOVES_PER_HOST: usize = 16;

/// Returns whether the two nodes are of one group or one pool.
fn are_peers(left: NodeId, right: NodeId) -> bool {
    (HostRole::from_node(left), left.get_chain()) == (HostRole::from_node(right), right.get_chain())
}

/// Starting such a node stops no other, so a batch may have several of one pool.
fn is_new_pool_node(step: &NodeMove) -> bool {
    step.source.is_none() && step.node.get_group().is_none()
}

fn fits_batch(step: &NodeMove, batch: &[NodeMove]) -> bool {
    let has_capacity = |host: &String| {
        let is_involved =
            |other: &&NodeMove| other.source.as_ref() == Some(host) || other.target.name == *host;
        batch.iter().filter(is_involved).count() < MAX_BATCH_MOVES_PER_HOST
    };
    batch.len() < MAX_BATCH_MOVES
        && step.source.iter().chain([&step.target.name]).all(has_capacity)
        && (is_new_pool_node(step) || !batch.iter().any(|other| are_peers(other.node, step.node)))
}

/// Returns the files of `node` that the copy of its data needs. The target gets the signing keys and all
/// other secrets only with the switch, because an abandoned move replaces just the credential.
fn read_files_for_copy(deployment: &Deployment, node: NodeId) -> Result<Files, DeploymentError> {
    let directory = deployment.get_node_directory(node);
    let config = NodeConfig::read(&deployment.get_config_path(node))?;
    let paths = [
        layout::CONFIG_FILE.into(),
        config.credential_file,
        config.genesis_file,
        config.node_records_file,
    ];
    let mut files = read_files(&directory, is_node_state)?;
    files.retain(|name, _| paths.iter().any(|path| directory.join(path) == directory.join(name)));
    Ok(files)
}

/// Returns whether `replica` runs on `host`. A member's replica is in no bundle until it has moved.
fn is_on_host(deployment: &Deployment, replica: NodeId, host: &HostSpec) -> bool {
    match deployment.get_host_name(replica) {
        Some(name) => name == host.name,
        None => {
            deployment.get_record(replica).is_ok_and(|it| is_at_host(&it.record, &host.address))
        }
    }
}

impl PlacementEditor {
    /// Makes the targets of an interrupted run's moves delete the files and the data that they were given.
    pub(super) fn abandon_copies(&mut self) -> Result<(), DeploymentError> {
        for host in self.deployment.list_hosts() {
            let directory =
                self.deployment.get_bundle_directory(&host).join(layout::INCOMING_DIRECTORY);
            if directory.exists() {
                let removed_nodes = self.placement.removed_nodes.entry(host).or_default();
                let mut nodes = layout::list_node_directories(&directory)?;
                // A member's replica that is in no bundle may be running on this very host.
                nodes.retain(|node| self.deployment.get_host_name(*node).is_some());
                for node in nodes {
                    removed_nodes.entry(node).or_insert(OldData::Keep);
                }
                self.save_placement()?;
                remove_path(&directory)?;
            }
        }
        Ok(())
    }
}

impl Application<'_> {
    pub async fn move_nodes(&mut self) -> Result<(), DeploymentError> {
        let mut moves = self.plan.moves.clone();
        // The pools grow before the load moves, and a new host's gateway gets `first_public_port`.
        moves.sort_by_key(|step| !is_new_pool_node(step));
        moves
            .iter()
            .filter(|step| step.source.is_none())
            .try_for_each(|step| self.stage_node(step.node))?;
        self.start_new_chains(&mut moves).await?;
        while !moves.is_empty() {
            let (batch, copied_nodes) = self.select_batch(&moves).await?;
            let needs_copy =
                |step: &&NodeMove| step.changes_host() && copied_nodes.contains(&step.node);
            self.copy_replicas(batch.iter().filter(needs_copy)).await?;
            self.wait_for_groups(&batch, &copied_nodes).await?;
            self.switch_running_nodes(&batch).await?;
            let nodes = Vec::from_iter(batch.iter().map(|step| step.node));
            moves.retain(|step| !nodes.contains(&step.node));
            self.wait_until_replicating(nodes.clone()).await?;
            // A halted chain keeps its old data, but delays no other move.
            self.release_old_data(nodes).await?;
            let move_count = self.plan.moves.len();
            (self.report_progress)(&format!(
                "moved {} of {move_count} nodes",
                move_count - moves.len()
            ));
        }
        Ok(())
    }

    /// Writes the directory of a node that is in no bundle: a member's replica's own, or for a new
    /// node a copy of another in its pool, with a signing key of its own and without the other's TLS key.
    fn stage_node(&self, node: NodeId) -> Result<(), DeploymentError> {
        let deployment = &self.editor.deployment;
        let directory = deployment.get_node_directory(node);
        remove_path(&directory)?;
        if let Some(chain) = node.get_chain() {
            let (member, name) =
                (&self.plan.members[&chain], layout::get_chain_genesis_file(chain));
            let files = read_member_replica(member, chain, node, self.admin.get_registry())?;
            let genesis = read_member_file(member, &member.get_root().join(&name))?;
            replace_file(&deployment.get_root().join(&name), &genesis, PUBLIC_MODE)?;
            write_files(&directory, &files)?;
            return deployment.edit_config(node, |config| {
                config.chain.get_or_insert_default().replication.preferred_leader =
                    Some(get_preferred_leader(chain));
            });
        }
        // The archiver is alone in its pool, and like a relayer has no key but its credential.
        let model = if node == NodeId::Archiver { NodeId::Relayer(0) } else { node };
        let peer = deployment.map_nodes_to_hosts().into_keys().find(|peer| are_peers(*peer, model));
        let peer = peer.ok_or_else(|| {
            refuse_spec(format!("no bundle has another node of the pool of {node}"))
        })?;
        let mut files = read_files(&deployment.get_node_directory(peer), is_node_state)?;
        let tls_key_file = NodeConfig::read(&deployment.get_config_path(peer))?
            .gateway
            .and_then(|gateway| gateway.tls_key_file);
        let is_tls_key = |name: &str| {
            tls_key_file
                .as_ref()
                .is_some_and(|path| path.file_name() == Path::new(name).file_name())
        };
        let has_tls_key = files.keys().any(|name| is_tls_key(name));
        files.retain(|name, _| !name.starts_with("signing") && !is_tls_key(name));
        write_files(&directory, &files)?;
        let has_signing_key = node.get_key_holder().is_some();
        if has_signing_key {
            replace_key_file(&directory.join(layout::SIGNING_KEY_FILE), &generate_key())?;
        }
        let store = self.plan.settings.object_store.as_ref();
        store.map_or(Ok(()), |store| store.write_credential(node, &directory))?;
        deployment.edit_config(node, |config: &mut NodeConfig| {
            config.node = node;
            config.relayer.take_if(|_| node == NodeId::Archiver);
            config.object_store = store.and_then(|store| store.build_config(node));
            if let Some(gateway) = config.gateway.as_mut().filter(|_| has_tls_key) {
                (gateway.tls_certificate_file, gateway.tls_key_file) = (None, None);
                gateway.self_signed_tls = Some(true);
            }
            config.signing_key_files =
                Vec::from_iter(has_signing_key.then(|| layout::SIGNING_KEY_FILE.into()));
        })
    }

    /// Returns whether the hosted member's `chain` has committed nothing. If it may have been
    /// initialized, a majority of its replicas must report an empty log.
    async fn is_new_chain(&self, chain: ChainId) -> Result<bool, DeploymentError> {
        let view = self.admin.call_aggregator("the chain's height", GetChain { chain }).await?;
        if view.header.height > Height(0) {
            return Ok(false);
        }
        let (group, operator) = (GroupId::Chain(chain), self.create_operator()?);
        let may_be_initialized =
            self.plan.members[&chain].get_root().join(layout::INITIALIZED_CHAIN_MARKER).exists()
                || list_replicas(group)
                    .any(|node| self.editor.deployment.get_host_name(node).is_some());
        let condition = format!("the replicas of chain {chain}, which may have data");
        if may_be_initialized {
            (self.report_progress)(&format!("waiting for {condition}"));
        }
        retry_until(Instant::now() + self.timeout, condition, || async {
            let statuses =
                join_all(list_replicas(group).map(|node| operator.get_replica_status(node))).await;
            if statuses.iter().flatten().any(|status| status.last_log_index.is_some()) {
                return Ok(false);
            }
            let errors = Vec::from_iter(statuses.into_iter().filter_map(Result::err));
            match may_be_initialized && 2 * errors.len() > REPLICA_COUNT.into() {
                true => Err(errors.join("; ")),
                false => Ok(true),
            }
        })
        .await
    }

    /// Starts and initializes all replicas of each hosted member whose chain has never run.
    async fn start_new_chains(&mut self, moves: &mut Vec<NodeMove>) -> Result<(), DeploymentError> {
        for &chain in self.plan.members.keys() {
            if self.is_new_chain(chain).await? {
                (self.report_progress)(&format!("starting chain {chain}"));
                self.assign_nodes(&Vec::from_iter(
                    moves.extract_if(.., |step| step.node.get_chain() == Some(chain)),
                ))?;
                self.distribute_bundles().await?;
                let deadline = Instant::now() + self.timeout;
                self.create_operator()?
                    .initialize_group(GroupId::Chain(chain), get_preferred_leader(chain), deadline)
                    .await?;
            }
        }
        Ok(())
    }

    /// Waits until some of `moves` are safe. Returns them, and the replicas among them that can be copied.
    async fn select_batch(
        &self,
        moves: &[NodeMove],
    ) -> Result<(Vec<NodeMove>, Vec<NodeId>), DeploymentError> {
        let (operator, deadline) = (self.create_operator()?, Instant::now() + self.timeout);
        let list_group = |node: NodeId| node.get_group().into_iter().flat_map(list_replicas);
        let is_target_free = |step: &&NodeMove| {
            !list_peers(step.node)
                .any(|peer| is_on_host(&self.editor.deployment, peer, &step.target))
        };
        let possible_moves = Vec::from_iter(moves.iter().filter(is_target_free));
        let mut last_error =
            format!("the target of {} holds a replica of its group", moves[0].node);
        for candidates in possible_moves.chunks(3 * MAX_BATCH_MOVES).cycle() {
            let replicas =
                BTreeSet::from_iter(candidates.iter().flat_map(|step| list_group(step.node)));
            let health = operator.check_replication(&Vec::from_iter(replicas)).await;
            let mut batch = Vec::<NodeMove>::new();
            for &step in candidates {
                if let Some(cause) = find_unready_peer(&health, step.node) {
                    last_error = cause;
                } else if health.get(&step.node) == Some(&NodeHealth::Retired)
                    && step.source.as_ref().is_some_and(|host| self.is_awaited_host(host))
                    && let Err(cause) = operator.get_replica_status(step.node).await
                {
                    // It would move without a copy, and may have data.
                    last_error = format!("{} must run to move: {cause}", step.node);
                } else if fits_batch(step, &batch) {
                    batch.push(step.clone());
                }
            }
            if !batch.is_empty() {
                let nodes = batch.iter().map(|step| step.node);
                let copied_nodes = nodes
                    .filter(|node| {
                        matches!(health.get(node), Some(NodeHealth::Leader | NodeHealth::Ready))
                    })
                    .collect();
                return Ok((batch, copied_nodes));
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        Err(DeploymentError::Timeout {
            condition: "a group that can spare a replica".to_owned(),
            last_error,
        })
    }

    async fn copy_replicas(
        &mut self,
        moves: impl Iterator<Item = &NodeMove> + Clone,
    ) -> Result<(), DeploymentError> {
        // A copy replaces the data that an earlier move has left on its target.
        let placement = &self.editor.placement;
        let returning_moves =
            moves.clone().filter(|step| placement.keeps_old_data(&step.target.name, step.node));
        self.wait_until_old_data_is_released(returning_moves.map(|step| step.node).collect())
            .await?;
        for &NodeMove { node, .. } in moves.clone() {
            let incarnation = self.editor.deployment.get_record(node)?.record.incarnation;
            self.editor.placement.copied_incarnations.insert(node, incarnation);
        }
        self.editor.save_placement()?;
        for NodeMove { node, target, .. } in moves.clone() {
            let bundle = self.editor.deployment.get_bundle_directory(&target.name);
            let directory = bundle.join(layout::INCOMING_DIRECTORY).join(node.to_string());
            self.editor.link_chain_genesis(*node, &bundle)?;
            write_files(&directory, &read_files_for_copy(&self.editor.deployment, *node)?)?;
            renew_generation(&directory)?;
        }
        self.distribute_bundles().await?;
        for NodeMove { node, target, .. } in moves {
            self.wait_for_host(&target.name, |report| match report.copies.get(node) {
                Some(result) => result.clone().map_err(Some),
                None => Err(None),
            })
            .await?;
        }
        Ok(())
    }

    /// A copy can take long enough for a peer of any replica in `batch` to fail. Only a replica that
    /// moves without a copy may be down.
    async fn wait_for_groups(
        &self,
        batch: &[NodeMove],
        copied_nodes: &[NodeId],
    ) -> Result<(), DeploymentError> {
        let replicas = batch.iter().flat_map(|step| list_peers(step.node));
        let replicas = replicas.chain(copied_nodes.iter().copied()).collect();
        self.wait_until_replicating(replicas).await
    }
}
