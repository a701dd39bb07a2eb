//! [`RogueChain`]: the operator's handle of a rogue chain's process, and the service behind it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_deployment::{LocalCluster, list_replicas, read_log_tail};
use buttonwood_protocol::{Address, ChainId, ClaimBundle, GroupId, NodeId, Position, TokenId};
use buttonwood_transport::{RpcClient, Service};
use tokio::time::{Instant, sleep};

use crate::RogueError;
use crate::hub::{CALL_TIMEOUT, RETRY_INTERVAL};

/// Covers the replay of the chain's history.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// The most proofs in one reply.
pub(super) const MAX_DRAWN_PROOFS: u32 = 1_024;

/// Automatic exits of one unit each, whatever the chain's quota is.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SpamPlan {
    pub sender: Address,
    pub token: TokenId,
    /// The exits are spread evenly over these, which are in ascending order of chain.
    pub recipients: Vec<(ChainId, Address)>,
    pub exit_count: u64,
    pub exits_per_minute: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SpamStatus {
    /// Over all plans.
    pub certified_exit_count: u64,
    /// Those of the first, middle and last certified spam exit, if there is one.
    pub sample_positions: Vec<Position>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::EnumString,
)]
#[strum(serialize_all = "snake_case")]
pub enum AnswerMode {
    Honest,
    /// The chain certifies withdrawals, but serves no exit, receipt or proof.
    WithholdExitData,
    /// The chain answers each batch of operations with an error text of 1 MiB.
    OversizedErrors,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Command {
    GetStatus,
    StartSpam(SpamPlan),
    StopSpam,
    SetAnswerMode(AnswerMode),
    DrawProofs { destination: ChainId, count: u32 },
}

pub(super) struct ControlService;

impl Service for ControlService {
    const ID: u8 = 200;
    const NAME: &str = "rogue-chain-control";
    type Request = Command;
    /// The proofs are those of [`Command::DrawProofs`].
    type Response = Result<(SpamStatus, Vec<ClaimBundle>), String>;
    const MAX_REQUEST_BYTES: usize = 2 << 20;
    const MAX_RESPONSE_BYTES: usize = 8 << 20;
    const PING_TIMEOUT: Duration = CALL_TIMEOUT;

    fn is_allowed(client: NodeId, _: NodeId) -> bool {
        client == NodeId::Operator
    }
}

#[derive(Clone)]
pub struct RogueChain(RpcClient<ControlService>);

impl RogueChain {
    /// Returns the follower of `chain` to replace, and the other replicas.
    pub async fn select_follower(
        cluster: &LocalCluster,
        chain: ChainId,
    ) -> Result<(NodeId, Vec<NodeId>), RogueError> {
        let group = GroupId::Chain(chain);
        let leader = cluster.find_leader(group, TAKEOVER_TIMEOUT).await?;
        let mut replicas = Vec::from_iter(list_replicas(group));
        Ok((replicas.remove(usize::from(replicas[0] == leader)), replicas))
    }

    /// Returns once the follower `node`, which the caller has restarted as [`crate::run_rogue_node`],
    /// has taken the chain over. The caller then ends the other replicas for good.
    pub async fn wait_for_takeover(
        cluster: &LocalCluster,
        node: NodeId,
    ) -> Result<Self, RogueError> {
        let rogue = Self(RpcClient::new(cluster.get_operator().get_endpoint(), node));
        let deadline = Instant::now() + TAKEOVER_TIMEOUT;
        while let Err(error) = rogue.get_spam_status().await {
            if Instant::now() > deadline {
                let log_tail = read_log_tail(&cluster.get_deployment().get_log_path(node));
                return Err(RogueError::NotPerformed(format!(
                    "{node} did not take over within {TAKEOVER_TIMEOUT:?}: {error}\n{log_tail}"
                )));
            }
            sleep(RETRY_INTERVAL).await;
        }
        Ok(rogue)
    }

    async fn send_command(
        &self,
        command: Command,
    ) -> Result<(SpamStatus, Vec<ClaimBundle>), RogueError> {
        self.0.call(&command, CALL_TIMEOUT).await?.map_err(RogueError::NotPerformed)
    }

    pub async fn get_spam_status(&self) -> Result<SpamStatus, RogueError> {
        Ok(self.send_command(Command::GetStatus).await?.0)
    }

    /// Replaces the current plan. Fails if the sender holds less than `plan.exit_count`.
    pub async fn start_spam(&self, plan: SpamPlan) -> Result<SpamStatus, RogueError> {
        Ok(self.send_command(Command::StartSpam(plan)).await?.0)
    }

    /// The epochs that are already sealed are still certified.
    pub async fn stop_spam(&self) -> Result<(), RogueError> {
        self.send_command(Command::StopSpam).await.map(drop)
    }

    pub async fn set_answer_mode(&self, mode: AnswerMode) -> Result<(), RogueError> {
        self.send_command(Command::SetAnswerMode(mode)).await.map(drop)
    }

    /// Returns the proofs of up to `count` random certified spam exits to `destination`.
    pub async fn draw_proofs(
        &self,
        destination: ChainId,
        count: u32,
    ) -> Result<Vec<ClaimBundle>, RogueError> {
        Ok(self.send_command(Command::DrawProofs { destination, count }).await?.1)
    }
}
