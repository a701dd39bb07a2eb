//! The state that all calls share, and the path of every call to a chain.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use buttonwood_api::proto;
use buttonwood_messages::aggregator::NetworkStatus;
use buttonwood_messages::chain::{CALL_TIMEOUT, ChainReply, ChainRequest, ClientId, ClientRequest};
use buttonwood_messages::health::{ArchiveHealth, DeliverySurvey};
use buttonwood_messages::recovery::AcceptedLoss;
use buttonwood_messages::{ApiError, Call, ErrorCode};
use buttonwood_metrics::LabeledCounter;
use buttonwood_protocol::{ChainId, GroupId, NodeId, SignedTlsCertificate};
use buttonwood_runtime::SharedFetch;
use buttonwood_transport::Directory;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::access::AccessControl;
use crate::admission::{Admission, CallKind, Permit};
use crate::chain_search::Searches;
use crate::chain_streams::{ChainStreams, Lane};
use crate::claims::ReadProbes;
use crate::credit::Credits;
use crate::hub::Hub;
use crate::network::MIN_STATUS_INTERVAL;
use crate::replica_reports::ReplicaReportCache;
use crate::subscription::Polls;
use crate::{Backend, GatewaySettings};

/// The items that a read counts as if its reply can have megabytes.
pub(crate) const BULK_READ_ITEMS: usize = 8_192;

/// Longer than a forwarded call takes, so only a call that has waited to be forwarded reaches it.
pub(crate) const WINDOWED_CALL_TIMEOUT: Duration =
    CALL_TIMEOUT.saturating_add(Duration::from_millis(1_500));

/// Errors take their wire form early, because only the caller of a chain knows whose sequencer a
/// `NOT_SEQUENCER` error means.
pub(crate) type CallResult<T> = Result<T, proto::Error>;

pub(crate) struct Gateway {
    pub backend: Arc<dyn Backend>,
    pub access: Arc<AccessControl>,
    pub admission: Admission,
    pub streams: ChainStreams,
    pub credits: Credits,
    pub read_probes: ReadProbes,
    pub chain_errors: LabeledCounter,
    pub polls: Mutex<Polls>,
    pub searches: Searches,
    pub status_fetches: SharedFetch<Result<Arc<NetworkStatus>, ApiError>>,
    pub checkpoint_fetches: SharedFetch<Result<NetworkStatus, ApiError>>,
    pub archive_fetches: SharedFetch<ArchiveHealth>,
    pub loss_fetches: SharedFetch<Result<Option<AcceptedLoss>, ApiError>>,
    pub replica_reports: ReplicaReportCache,
    /// `None` until the first has ended, and on a replica's port.
    pub survey: tokio::sync::watch::Sender<Option<DeliverySurvey>>,
    pub hub: Hub,
    /// Set before the first call, if the port has a self-signed certificate.
    /// The directory has the latest signature of the certificate's record.
    pub tls_certificate: OnceLock<(SignedTlsCertificate, Directory)>,
}

/// The error for a reply that does not match its request.
pub(crate) fn refuse_reply(chain: ChainId) -> proto::Error {
    let message = format!("the reply of chain {chain} does not match the request");
    ApiError::new(ErrorCode::Unavailable, message).into()
}

impl Gateway {
    pub fn new(backend: Arc<dyn Backend>, settings: GatewaySettings) -> Arc<Self> {
        let access = AccessControl::new(settings.api_keys_file.is_some());
        let admission = Admission::new(settings);
        Arc::new_cyclic(|gateway| Self {
            backend,
            access,
            admission,
            streams: ChainStreams::new(gateway.clone()),
            credits: Credits::default(),
            read_probes: ReadProbes::default(),
            chain_errors: LabeledCounter::new("code", &["UNAVAILABLE"]),
            polls: Mutex::default(),
            searches: Searches::default(),
            status_fetches: SharedFetch::new(MIN_STATUS_INTERVAL),
            checkpoint_fetches: SharedFetch::new(MIN_STATUS_INTERVAL),
            archive_fetches: SharedFetch::new(MIN_STATUS_INTERVAL),
            loss_fetches: SharedFetch::new(MIN_STATUS_INTERVAL),
            replica_reports: ReplicaReportCache::default(),
            survey: Default::default(),
            hub: Hub::default(),
            tls_certificate: OnceLock::new(),
        })
    }

    /// Admits the read `call` as `item_count` items and sends it to the sequencer of `chain`.
    pub async fn call_chain<C: Call<ChainRequest, ChainReply>>(
        &self,
        client: ClientId,
        chain: ChainId,
        item_count: usize,
        call: C,
    ) -> CallResult<C::Output> {
        let permit = self.admission.try_acquire(client, chain, item_count)?;
        let reply = tokio::time::timeout(WINDOWED_CALL_TIMEOUT, async {
            let _window = permit.wait_for_window(CallKind::Read).await;
            self.call_admitted(&permit, None, call).await
        });
        reply.await.map_err(|_| {
            let message =
                format!("chain {chain} did not answer this client's earlier reads in time");
            ApiError::new(ErrorCode::Unavailable, message)
        })?
    }

    pub async fn call_admitted<C: Call<ChainRequest, ChainReply>>(
        &self,
        permit: &Permit,
        replica_index: Option<u8>,
        call: C,
    ) -> CallResult<C::Output> {
        self.forward_call(permit.client, permit.chain, replica_index, call).await
    }

    /// The caller has had `call` admitted.
    pub async fn forward_call<C: Call<ChainRequest, ChainReply>>(
        &self,
        client: ClientId,
        chain: ChainId,
        replica_index: Option<u8>,
        call: C,
    ) -> CallResult<C::Output> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        self.forward_call_until(client, chain, replica_index, deadline, call).await
    }

    /// [`Self::forward_call`] with the `deadline` of the call's admission at the chain.
    pub async fn forward_call_until<C: Call<ChainRequest, ChainReply>>(
        &self,
        client: ClientId,
        chain: ChainId,
        replica_index: Option<u8>,
        deadline: Instant,
        call: C,
    ) -> CallResult<C::Output> {
        self.check_served_chain(chain).await?;
        let request = ClientRequest { client, request: call.into() };
        let is_claim_read = matches!(
            request.request,
            ChainRequest::GetExitStatus(_)
                | ChainRequest::GetClaim(_)
                | ChainRequest::ProveCredits(_)
                | ChainRequest::WaitForCredits(_)
        );
        let reply = match Lane::from_request(&request.request).filter(|_| replica_index.is_none()) {
            Some(lane) => self.streams.call_chain((chain, lane), request, deadline).await,
            None => self.backend.call_chain(chain, replica_index, request).await,
        };
        let reply = reply.map_err(|error| {
            let is_misrouted = error.code == ErrorCode::WrongChain && self.is_replica();
            if !is_claim_read || error.is_retriable() || is_misrouted {
                return error;
            }
            // No honest destination refuses these reads for good. Its final error would pass for
            // the result of a withdrawal that the source has executed.
            let message = format!("chain {chain} did not give a claim's status: {error}");
            ApiError::new(ErrorCode::Unavailable, message)
        });
        self.accept_reply::<C>(chain, reply)
    }

    pub fn accept_reply<C: Call<ChainRequest, ChainReply>>(
        &self,
        chain: ChainId,
        reply: Result<ChainReply, ApiError>,
    ) -> CallResult<C::Output> {
        let reply =
            reply.inspect_err(|error| self.chain_errors.add_count(error.code.get_name(), 1));
        let reply = reply.map_err(|error| self.describe_error(chain, error))?;
        C::extract_output(reply).ok_or_else(|| refuse_reply(chain))
    }

    pub async fn check_served_chain(&self, chain: ChainId) -> Result<(), ApiError> {
        self.check_chain(chain).await?;
        if self.backend.get_registry().lacks_replicas(chain) {
            let message =
                format!("chain {chain} runs other software, so this API does not serve it");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        Ok(())
    }

    /// `UNKNOWN_CHAIN` is final, so it needs a registry that is known to be the latest.
    pub async fn check_chain(&self, chain: ChainId) -> Result<(), ApiError> {
        if chain.0 < self.backend.get_registry().get_chain_count() {
            return Ok(());
        }
        match self.backend.fetch_registry().await.map(|registry| registry.get_chain_count()) {
            Some(count) if chain.0 < count => Ok(()),
            Some(count) => {
                let message = format!("chain {chain} is not among the registry's {count} chains");
                Err(ApiError::new(ErrorCode::UnknownChain, message))
            }
            None => {
                let message =
                    format!("cannot look up chain {chain}: the aggregator is unreachable");
                Err(ApiError::new(ErrorCode::Unavailable, message))
            }
        }
    }

    /// Returns whether this server is a chain's replica, which calls only itself.
    fn is_replica(&self) -> bool {
        self.backend.get_hub_context().is_none()
    }

    /// Adds the sequencer's public address to a follower's own `NOT_SEQUENCER`. A gateway passes on no
    /// redirect, because the client would follow it for the chain of its call, which need not be `chain`.
    pub fn describe_error(&self, chain: ChainId, mut error: ApiError) -> proto::Error {
        error.sequencer.take_if(|_| error.code != ErrorCode::NotSequencer || !self.is_replica());
        let group = GroupId::Chain(chain);
        let sequencer = error.sequencer.map(|index| NodeId::Replica { group, index });
        let address = sequencer.and_then(|node| self.backend.get_public_address(node));
        proto::Error { sequencer_address: address.unwrap_or_default(), ..error.into() }
    }
}
