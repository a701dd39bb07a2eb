//! openraft's network traits: the sending side of every Raft message.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use tokio::time::Instant;

use crate::append_stream::AppendConnection;
use crate::applier::{Snapshot, SnapshotData};
use crate::messages::{ControlRequest, Response};
use crate::peers::{PeerError, Peers};
use crate::raft_types::{RaftVote, Types};
use crate::slow_heartbeats::MIN_ROUND_TRIPS_PER_TIMEOUT;
use crate::snapshot_transfer::send_snapshot;

type RpcResult<T> = Result<T, RPCError<Types>>;

impl From<PeerError> for RPCError<Types> {
    fn from(error: PeerError) -> Self {
        Self::Unreachable(Unreachable::from_string(error))
    }
}

pub(crate) struct Network(pub Arc<Peers>);

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, target: u8, _node: &EmptyNode) -> PeerClient {
        PeerClient { peers: self.0.clone(), target, sends_heartbeats: false, connection: None }
    }

    async fn new_heartbeat_client(&mut self, target: u8, node: &EmptyNode) -> PeerClient {
        PeerClient { sends_heartbeats: true, ..self.new_client(target, node).await }
    }
}

pub(crate) struct PeerClient {
    peers: Arc<Peers>,
    target: u8,
    sends_heartbeats: bool,
    /// Kept between openraft's replication sessions.
    connection: Option<AppendConnection>,
}

impl PeerClient {
    async fn request_vote(&self, request: ControlRequest) -> RpcResult<VoteResponse<Types>> {
        let Response::Vote { vote, is_granted, last_log_id } =
            self.peers.call_peer(self.target, &request).await?
        else {
            return Err(PeerError::UnexpectedResponse.into());
        };
        Ok(VoteResponse::new(RaftVote::from(vote), last_log_id.map(Into::into), is_granted))
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotData;

    /// Only heartbeats take this path. Each call uses its own timeout and ignores `RPCOption`,
    /// whose deadline is the heartbeat interval.
    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        self.peers.record_commit(request.leader_commit.map(Into::into));
        let (started_at, request) = (Instant::now(), ControlRequest::Heartbeat(request.into()));
        let result = self.peers.call_peer(self.target, &request).await;
        let is_slow =
            started_at.elapsed() * MIN_ROUND_TRIPS_PER_TIMEOUT >= self.peers.election_timeout;
        self.peers.slow_heartbeats.record_heartbeat(self.target, result.is_ok().then_some(is_slow));
        match result? {
            Response::Append(response) => Ok(response.into()),
            _ => Err(PeerError::UnexpectedResponse.into()),
        }
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        if self.sends_heartbeats {
            return stream_append_sequential(self, requests, option);
        }
        Box::pin(async move {
            let connection = match self.connection.take().filter(AppendConnection::is_reusable) {
                Some(connection) => connection,
                None => AppendConnection::open(self.peers.clone(), self.target).await?,
            };
            let responses = self.connection.insert(connection).run_session(requests);
            Ok(responses.map(|result| Ok(result?)).boxed())
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.request_vote(ControlRequest::Vote(request.into())).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        if self.peers.pre_vote_block.is_active() {
            return Err(PeerError::PreVoteBlocked.into());
        }
        self.request_vote(ControlRequest::PreVote(request.into())).await
    }

    async fn full_snapshot(
        &mut self,
        vote: RaftVote,
        snapshot: Snapshot,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let SnapshotData::Flushed(flushed) = snapshot.snapshot else {
            unreachable!("the current snapshot is always the last flush");
        };
        tokio::select! {
            biased;
            closed = cancelled => Err(closed.into()),
            result = send_snapshot(&self.peers, self.target, vote.into(), flushed) => match result {
                Ok(vote) => Ok(SnapshotResponse::new(vote.into())),
                Err(error) => Err(Unreachable::from_string(error).into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        let request = ControlRequest::TransferLeadership {
            vote: (*request.from_leader()).into(),
            successor: *request.to_node_id(),
            last_log_id: request.last_log_id().copied().map(Into::into),
        };
        self.peers.call_peer(self.target, &request).await?;
        Ok(Ok(()))
    }
}
