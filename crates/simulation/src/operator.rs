//! The operator's commands. Each runs the real administration code in a process of its own, which
//! can be killed and started again, and is repeated until it succeeds.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::{DeploymentError, HostAddresses, Operator, RegistryAdmin};
use buttonwood_protocol::{
    Address, ChainId, CheckerId, GroupId, KeyHolder, NodeId, OutflowLimit, PublicKey, Quota,
    SecretKey, TokenId, TokenListing,
};
use buttonwood_runtime::next_version::NEXT_FORMAT_VERSION;
use buttonwood_runtime::simulation::MachineId;
use futures::FutureExt;
use send_wrapper::SendWrapper;
use tokio::time::{Instant, sleep};

use crate::deployment_files::DeploymentFiles;
use crate::network::Network;
use crate::{Cluster, Task};

/// Short, so that a command also fails by a timeout and is repeated.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(3);
const REPEAT_DELAY: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub enum OperatorCommand {
    SetChainActive {
        chain: ChainId,
        is_active: bool,
    },
    CloseChain(ChainId),
    DrainChain {
        chain: ChainId,
        successor: ChainId,
    },
    RetireChain(ChainId),
    /// Repeats the lost registry changes, and installs the aggregator's next key.
    AcceptLoss(PublicKey),
    UpgradeChain(ChainId),
    SetChainQuota {
        chain: ChainId,
        quota: Quota,
    },
    SetOutflowLimit {
        chain: ChainId,
        token: TokenId,
        limit: Option<OutflowLimit>,
    },
    ReplaceTokenAuthority {
        chain: ChainId,
        authority: Address,
    },
    /// Lists a token that need not exist.
    ListToken(TokenId),
    /// Adds a checker on the host of checker 0.
    AddChecker(CheckerId),
    RemoveChecker(CheckerId),
    SetAttestationThreshold(u8),
    /// Follows [`Cluster::add_signing_key`].
    RotateKey {
        holder: KeyHolder,
        key: PublicKey,
    },
    RotateOperatorKey,
    /// Without the command's own check of every node, so that only the leaders' checks protect a group.
    FinalizeUpgrade(Vec<GroupId>),
    /// Replaces the host of `node` by a machine with an empty disk. The old one keeps running.
    ReplaceHost {
        node: NodeId,
        publishes_records: bool,
    },
}

impl OperatorCommand {
    async fn execute(self, files: &DeploymentFiles) -> Result<(), DeploymentError> {
        let deployment = &files.open_deployment();
        if let Self::ReplaceHost { node, publishes_records } = self {
            let address = files.allocate_host_address();
            let addresses = HostAddresses { address, public_address: None, listen_address: None };
            let host = node.to_string();
            let deployment = RegistryAdmin::complete_interrupted_rotation(deployment).await?;
            let deployment = deployment.replace_host(&host, &host, &addresses)?;
            if publishes_records {
                RegistryAdmin::publish_records(&deployment, &[node]).await?;
            }
            return Ok(());
        }
        if let Self::FinalizeUpgrade(groups) = self {
            let (operator, deadline) =
                (Operator::new(deployment)?, Instant::now() + COMMAND_TIMEOUT);
            return operator.finalize_groups(&groups, NEXT_FORMAT_VERSION, deadline).await;
        }
        if let Self::AcceptLoss(key) = self {
            let acceptance = SendWrapper::new(
                RegistryAdmin::accept_loss(deployment, COMMAND_TIMEOUT, key, false).boxed_local(),
            );
            return acceptance.await.map(drop);
        }
        let mut admin = RegistryAdmin::open(deployment, COMMAND_TIMEOUT).await?;
        match self {
            Self::SetChainActive { chain, is_active } => {
                admin.set_chain_active(chain, is_active).await
            }
            Self::CloseChain(chain) => admin.close_chain(chain).await,
            Self::DrainChain { chain, successor } => {
                admin.set_chain_draining(chain, Some(successor), true).await
            }
            Self::RetireChain(chain) => admin.retire_chain(chain).await,
            Self::UpgradeChain(chain) => admin.upgrade_chains(&[chain]).await,
            Self::SetChainQuota { chain, quota } => {
                admin
                    .set_chain_quota(chain, quota.exits_per_second, Some(quota.burst_seconds))
                    .await
            }
            Self::SetOutflowLimit { chain, token, limit } => {
                admin.set_outflow_limit(chain, token, limit).await
            }
            Self::ReplaceTokenAuthority { chain, authority } => {
                admin.replace_token_authority(chain, authority, None).await
            }
            Self::ListToken(token) => {
                admin.list_token(TokenListing::new_indivisible(token), true).await
            }
            Self::AddChecker(checker) => {
                admin.add_checker(checker, Some(&NodeId::Checker(0).to_string())).await
            }
            Self::RemoveChecker(checker) => admin.remove_checker(checker).await,
            Self::SetAttestationThreshold(threshold) => {
                admin.set_attestation_threshold(threshold).await
            }
            Self::RotateKey { holder, key } => admin.rotate_key(holder, key, false).await,
            Self::RotateOperatorKey => admin.rotate_operator_key().await,
            Self::ReplaceHost { .. } | Self::FinalizeUpgrade(_) | Self::AcceptLoss(_) => {
                unreachable!("it has returned above")
            }
        }?;
        admin.publish().await;
        Ok(())
    }

    async fn repeat_until_success(self, network: Arc<Network>) {
        while let Err(error) = self.clone().execute(&network.files).await {
            tracing::info!(%error, command = ?self, "repeating a failed operator command");
            sleep(REPEAT_DELAY).await;
        }
    }
}

impl Cluster {
    /// Starts `command` on a new machine, whose restart repeats it unless it has succeeded.
    pub fn start_command(&mut self, command: OperatorCommand) -> (MachineId, Task<()>) {
        self.log_action(format_args!("  {command:?}"));
        let (network, task) = (self.network.clone(), Task::default());
        let result = task.clone();
        let machine = self.simulation.add_machine("operator command", move |_| {
            let (command, network, result) = (command.clone(), network.clone(), result.clone());
            async move {
                if !result.is_finished() {
                    command.repeat_until_success(network).await;
                    result.finish(());
                }
            }
        });
        self.commands.push(task.clone());
        (machine, task)
    }

    /// Runs the simulation until `command` has succeeded.
    pub fn run_command(&mut self, command: OperatorCommand) {
        let description = format!("the operator's command {command:?}");
        let (_, task) = self.start_command(command);
        self.wait_until(&description, |_| task.is_finished());
    }

    /// Gives `key` to the running nodes of `holder`, ahead of a rotation.
    pub fn add_signing_key(&self, holder: KeyHolder, key: &SecretKey) {
        for node in self.network.files.add_signing_key(holder, key) {
            self.install_bundle(self.get_machine(node));
        }
    }
}
