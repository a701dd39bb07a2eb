//! Binds each service to the transport: its id, its size limits and the nodes that may call it.

use std::time::Duration;

use buttonwood_protocol::limits::MAX_WITNESS_BYTES;
use buttonwood_protocol::{Attestation, GroupId, Height, HubAuthorization, NodeId};
use buttonwood_transport::{LeaderService, Redirect, ResponseSink, Service};

use crate::aggregator::{AggregatorError, AggregatorReply, AggregatorRequest, AggregatorService};
use crate::chain::{
    ChainReply, ChainRequest, ChainService, ClientRequest, ContinueTransfers, ReadTransfers,
};
use crate::checker::{
    CheckError, CheckWitness, CheckerReply, CheckerRequest, CheckerService, ForwardedCheckerService,
};
use crate::health::{ArchiveHealth, ArchiveHealthService, HealthService, NodeReport};
use crate::reply_limits::MAX_REPLY_BYTES;
use crate::{ApiError, ErrorCode};

impl Service for CheckerService {
    const ID: u8 = 16;
    const NAME: &str = "checker";
    type Request = CheckerRequest;
    type Response = Result<CheckerReply, CheckError>;
    const MAX_REQUEST_BYTES: usize = MAX_WITNESS_BYTES + 128;
    const MAX_RESPONSE_BYTES: usize = 8 << 10;
    /// A hedge passes a silent checker much sooner. Closing the connection to one that only waits for a
    /// CPU would cost it a handshake, and the same witnesses again.
    const PING_TIMEOUT: Duration = Duration::from_secs(4);

    fn get_partial_sink(request: &CheckerRequest) -> Option<ResponseSink<Self::Response>> {
        request.sink.0.clone()
    }

    fn attach_partial_sink(
        request: &mut CheckerRequest,
        create_sink: impl FnOnce() -> ResponseSink<Self::Response>,
    ) {
        request.sink.0 = Some(create_sink());
    }

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().is_some() && matches!(server, NodeId::Checker(_))
    }
}

impl Service for ForwardedCheckerService {
    const ID: u8 = 30;
    const NAME: &str = "forwarded-checker";
    type Request = (HubAuthorization, CheckWitness);
    type Response = Result<Attestation, CheckError>;
    const MAX_REQUEST_BYTES: usize = 4 << 20;
    /// A gateway forwards at most 16 MiB for one chain.
    const MAX_IN_FLIGHT_BYTES: usize = 256 << 20;
    const MAX_RESPONSE_BYTES: usize = CheckerService::MAX_RESPONSE_BYTES;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        matches!((client, server), (NodeId::Gateway(_), NodeId::Checker(_)))
    }
}

impl Service for ArchiveHealthService {
    const ID: u8 = 76;
    const NAME: &str = "archive-health";
    type Request = ();
    type Response = ArchiveHealth;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 1 << 20;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        matches!((client, server), (NodeId::Gateway(_), NodeId::Archiver))
    }
}

impl Service for AggregatorService {
    const ID: u8 = 17;
    const NAME: &str = "aggregator";
    type Request = AggregatorRequest;
    type Response = Result<AggregatorReply, AggregatorError>;
    const MAX_REQUEST_BYTES: usize = 128 << 10;
    const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
    const MAX_RESPONSE_BYTES: usize = 64 << 20;
    /// A hedge passes a silent leader much sooner. If every chain reconnected to one that only waits for a
    /// CPU, their handshakes would depose it.
    const PING_TIMEOUT: Duration = Duration::from_secs(4);

    fn get_partial_sink(request: &AggregatorRequest) -> Option<ResponseSink<Self::Response>> {
        let AggregatorRequest::SubmitBatch(batch) = request else { return None };
        batch.sink.0.clone()
    }

    fn attach_partial_sink(
        request: &mut AggregatorRequest,
        create_sink: impl FnOnce() -> ResponseSink<Self::Response>,
    ) {
        if let AggregatorRequest::SubmitBatch(batch) = request {
            batch.sink.0 = Some(create_sink());
        }
    }

    /// Otherwise one chain's held headers would keep the bytes of their batches, and those could fill the
    /// connection of all the checker's chains.
    fn is_charged_by_handler(request: &AggregatorRequest) -> bool {
        matches!(request, AggregatorRequest::SubmitBatch(_))
    }

    fn is_allowed(_: NodeId, server: NodeId) -> bool {
        matches!(server, NodeId::Replica { group: GroupId::Aggregator, .. })
    }
}

impl LeaderService for AggregatorService {
    fn get_redirect(response: &Self::Response) -> Option<Redirect> {
        match response {
            Err(AggregatorError::NotLeader { leader }) => Some(Redirect { leader: *leader }),
            _ => None,
        }
    }
}

impl Service for ChainService {
    const ID: u8 = 18;
    const NAME: &str = "chain";
    type Request = ClientRequest;
    type Response = Result<ChainReply, ApiError>;
    /// Holds all operations of a public request, which has at most 4 MiB.
    const MAX_REQUEST_BYTES: usize = 5 << 20;
    const MAX_RESPONSE_BYTES: usize = MAX_REPLY_BYTES;
    /// The chain divides most of this among the clients.
    const MAX_IN_FLIGHT_BYTES: usize = 160 << 20;
    /// A hedge passes a silent sequencer much sooner. Closing the connection to one that only waits for a CPU
    /// would cost it a handshake, and all waiting calls again.
    const PING_TIMEOUT: Duration = Duration::from_secs(4);

    fn compute_max_response_bytes(call: &ClientRequest) -> usize {
        call.request.compute_max_reply_bytes()
    }

    fn get_partial_sink(call: &ClientRequest) -> Option<ResponseSink<Self::Response>> {
        let ChainRequest::CallBatch(batch) = &call.request else { return None };
        batch.sink.clone()
    }

    fn attach_partial_sink(
        call: &mut ClientRequest,
        create_sink: impl FnOnce() -> ResponseSink<Self::Response>,
    ) {
        if let ChainRequest::CallBatch(batch) = &mut call.request {
            batch.sink = Some(create_sink());
        }
    }

    /// Otherwise one long wait would hold the bytes of its batch's refused and answered calls, and those
    /// could fill the connection of all the gateway's clients.
    fn is_charged_by_handler(call: &ClientRequest) -> bool {
        matches!(call.request, ChainRequest::CallBatch(_))
    }

    fn get_series_key(call: &ClientRequest) -> Option<u128> {
        let ChainRequest::ContinueTransfers(ContinueTransfers(poll)) = &call.request else {
            return None;
        };
        Some((poll.kind as u128) << 64 | u128::from(poll.from_height.0))
    }

    fn build_next_request(call: &ClientRequest, reply: &Self::Response) -> Option<ClientRequest> {
        let (
            ChainRequest::ContinueTransfers(ContinueTransfers(poll)),
            Ok(ChainReply::ContinueTransfers(epochs)),
        ) = (&call.request, reply)
        else {
            return None;
        };
        let from_height = Height(poll.from_height.0.checked_add(epochs.len() as u64)?);
        let request = ContinueTransfers(ReadTransfers { kind: poll.kind, from_height }).into();
        (!epochs.is_empty()).then_some(ClientRequest { client: call.client, request })
    }

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        matches!(client, NodeId::Gateway(_) | NodeId::Operator) && server.get_chain().is_some()
    }
}

impl LeaderService for ChainService {
    fn get_redirect(response: &Self::Response) -> Option<Redirect> {
        let error = response.as_ref().err()?;
        (error.code == ErrorCode::NotSequencer).then_some(Redirect { leader: error.sequencer })
    }
}

impl Service for HealthService {
    const ID: u8 = 40;
    const NAME: &str = "health";
    type Request = ();
    type Response = NodeReport;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 1 << 20;

    fn is_allowed(client: NodeId, _: NodeId) -> bool {
        client == NodeId::Operator
    }
}
