//! The public calls to the checkers and the aggregator, for a chain that runs other software.
//!
//! The gateway authenticates the chain. The checker and the aggregator verify its signature again,
//! and put the call in that chain's own queues, as they do for a replica.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::{check_length, decode_field, encode_field, refuse_field};
use buttonwood_api::proto::{HubRequest, HubResponse};
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, AggregatorService, AttestedHeader,
    ForwardHeaders, GetChain, GetRetirementProof,
};
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::checker::{CheckError, CheckWitness, ForwardedCheckerService};
use buttonwood_messages::{ApiError, Call, ErrorCode};
use buttonwood_node::{AggregatorCallError, NodeContext};
use buttonwood_protocol::{
    Attestation, ChainId, HubAuthorization, HubMethod, NodeId, Registry, Witness,
};
use buttonwood_transport::{RpcClient, Service};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::gateway::{CallResult, Gateway};
use crate::hub_admission::{HubAdmission, HubPermit};

/// The transport notices a dead checker sooner.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// A checker without a connection after this long is asked last, so a silent one delays no call further.
const CHECKER_CONNECT_TIMEOUT: Duration = Duration::from_millis(120);

#[derive(Default)]
pub(crate) struct Hub {
    admission: HubAdmission,
    /// Filled on first use, and bounded by the registry.
    checkers: Mutex<BTreeMap<u16, RpcClient<ForwardedCheckerService>>>,
}

/// An authenticated call, which counts towards its chain's limit until it is dropped.
struct HubCall<'a> {
    context: &'a NodeContext,
    chain: ChainId,
    authorization: HubAuthorization,
    /// The version under which the call was authenticated.
    registry: Arc<Registry>,
    permit: Arc<HubPermit>,
}

impl HubCall<'_> {
    /// The hub runs a forwarded request to its end, so the permit outlives a cancelled call.
    async fn forward_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let permit = self.permit.clone();
        let task = tokio::spawn(async move {
            let _permit = permit;
            request.await
        });
        match task.await {
            Ok(output) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and drops the caller too.
            Err(_) => std::future::pending().await,
        }
    }

    async fn call_aggregator<C>(&self, call: C) -> Result<C::Output, AggregatorCallError>
    where
        C: Call<AggregatorRequest, AggregatorReply, Output: Send> + Send + 'static,
    {
        let aggregator = self.context.aggregator.clone();
        self.forward_request(async move { aggregator.call(call).await }).await
    }

    fn check_subject(&self, subject: ChainId) -> Result<(), ApiError> {
        if subject == self.chain {
            return Ok(());
        }
        let message = format!("chain {} cannot submit an epoch of chain {subject}", self.chain);
        Err(ApiError::new(ErrorCode::PermissionDenied, message))
    }

    /// A checker's refusal is final only if the registry has not changed since the authentication.
    async fn convert_witness_refusal(&self, refusal: CheckError) -> ApiError {
        match self.context.registry.fetch_latest_for("which keys verify the witness".into()).await {
            Ok(latest) if latest.get_version() == self.registry.get_version() => {
                ApiError::new(ErrorCode::InvalidProof, refusal)
            }
            Ok(latest) => {
                let message = format!(
                    "the registry has changed to version {}: {refusal}",
                    latest.get_version()
                );
                ApiError::new(ErrorCode::UnknownRegistryVersion, message)
            }
            Err(error) => error,
        }
    }
}

fn convert_aggregator_error(error: AggregatorCallError) -> ApiError {
    use AggregatorError::*;
    let code = match &error {
        AggregatorCallError::Unreachable(_) | AggregatorCallError::MismatchedReply => {
            ErrorCode::Unavailable
        }
        AggregatorCallError::Refused(refusal) => match refusal {
            NotLeader { .. } | Unavailable(_) => ErrorCode::Unavailable,
            Overloaded => ErrorCode::Overloaded,
            // The gateway has authenticated the call, so their registries differ in the chain's key.
            PermissionDenied(_) => ErrorCode::UnknownRegistryVersion,
            // A later checkpoint accepts the same header.
            FutureTimestamp { .. } => ErrorCode::NotCertified,
            StaleTimestamp { .. } => ErrorCode::OutflowLimitReached,
            UnknownChain(_) => ErrorCode::UnknownChain,
            InactiveChain(_) | Halted(_) => ErrorCode::ChainStopped,
            InvalidSignature(_) => ErrorCode::InvalidSignature,
            // The registry or the leader has changed since the check, so a new check succeeds.
            InsufficientAttestations(_) | UnconfirmedClaims => ErrorCode::UnknownRegistryVersion,
            InvalidRequest(_)
            | NotNextHeader { .. }
            | Equivocation { .. }
            | LostHistory(_)
            | AlreadyStored { .. } => ErrorCode::InvalidArgument,
        },
    };
    ApiError::new(code, error)
}

impl Gateway {
    async fn authenticate_chain(
        &self,
        method: HubMethod,
        request: &HubRequest,
    ) -> Result<HubCall<'_>, ApiError> {
        let context = self.backend.get_hub_context().ok_or_else(|| {
            ApiError::new(ErrorCode::WrongChain, "this server is a chain's replica; use a gateway")
        })?;
        let authorization: HubAuthorization =
            decode_field("authorization", &request.authorization)?;
        let chain = authorization.chain;
        self.check_chain(chain).await?;
        let mut registry = self.backend.get_registry();
        let mut key = authorization.find_signer(&registry);
        if key.is_none() {
            registry =
                context.registry.fetch_latest_for(format!("for the key of chain {chain}")).await?;
            key = authorization.find_signer(&registry);
        }
        let key = key.ok_or_else(|| {
            let message = format!("authorization: the signer is not the key of chain {chain}");
            ApiError::new(ErrorCode::InvalidSignature, message)
        })?;
        let permit = self.hub.admission.admit_call(chain, key, authorization.nonce)?;
        if method.compute_request_hash(&request.payload) != authorization.request_hash {
            let message = "authorization: request_hash is not that of this method and payload";
            return Err(ApiError::new(ErrorCode::InvalidSignature, message));
        }
        Ok(HubCall { context, chain, authorization, registry, permit: Arc::new(permit) })
    }

    pub async fn get_chain_view(
        &self,
        _: ClientId,
        request: HubRequest,
    ) -> CallResult<HubResponse> {
        let call = self.authenticate_chain(HubMethod::GetChainView, &request).await?;
        let view = call.call_aggregator(GetChain { chain: call.chain }).await;
        Ok(HubResponse { encoded: encode_field(&view.map_err(convert_aggregator_error)?) })
    }

    pub async fn get_retirement_proof(
        &self,
        _: ClientId,
        request: HubRequest,
    ) -> CallResult<HubResponse> {
        let call = self.authenticate_chain(HubMethod::GetRetirementProof, &request).await?;
        let sequence = decode_field("payload", &request.payload)?;
        let proof = call.call_aggregator(GetRetirementProof { sequence }).await;
        Ok(HubResponse { encoded: encode_field(&proof.map_err(convert_aggregator_error)?) })
    }

    pub async fn submit_headers(
        &self,
        _: ClientId,
        request: HubRequest,
    ) -> CallResult<HubResponse> {
        let call = self.authenticate_chain(HubMethod::SubmitHeaders, &request).await?;
        let limit = AggregatorService::MAX_REQUEST_BYTES - 1 - request.authorization.len();
        check_length("payload", request.payload.len(), limit)?;
        let headers: Vec<AttestedHeader> = decode_field("payload", &request.payload)?;
        if headers.is_empty() {
            return Err(refuse_field("payload", "there is no header").into());
        }
        headers.iter().try_for_each(|attested| call.check_subject(attested.signed.header.chain))?;
        let result = call
            .call_aggregator(ForwardHeaders { authorization: call.authorization, headers })
            .await;
        if let Err(AggregatorCallError::Refused(AggregatorError::PermissionDenied(_))) = result {
            // The retry is then authenticated under the chain's current key.
            call.context.registry.fetch_latest().await;
        }
        Ok(HubResponse { encoded: encode_field(&result.map_err(convert_aggregator_error)?) })
    }

    pub async fn check_witness(&self, _: ClientId, request: HubRequest) -> CallResult<HubResponse> {
        let call = self.authenticate_chain(HubMethod::CheckWitness, &request).await?;
        let subject = Witness::read_chain(&request.payload);
        call.check_subject(subject.ok_or_else(|| refuse_field("payload", "it is truncated"))?)?;
        let attestations = self.collect_attestations(&call, request.payload).await?;
        Ok(HubResponse { encoded: encode_field(&attestations) })
    }

    /// Asks the active checkers in turn until the registry's threshold of them has attested.
    async fn collect_attestations(
        &self,
        call: &HubCall<'_>,
        witness: Bytes,
    ) -> Result<Vec<Attestation>, ApiError> {
        let registry = &call.registry;
        let mut ids = Vec::from_iter(registry.iterate_active_checkers().map(|(id, _)| id.0));
        // A random first checker, so that a retry does not wait for the same silent one.
        let first_index = call.context.get_host().get_random_u64() as usize % ids.len();
        ids.rotate_left(first_index);
        let request = CheckWitness { minimum_registry_version: registry.get_version(), witness };
        let request = Arc::new((call.authorization, request));
        let mut attestations = Vec::new();
        let mut failure = ApiError::new(ErrorCode::Unavailable, "too few checkers are active");
        // Each with whether it has been postponed.
        let mut queue = VecDeque::from_iter(ids.into_iter().map(|id| (id, false)));
        let connect_timeout = call.context.get_host().stretch_interval(CHECKER_CONNECT_TIMEOUT);
        while let Some((id, is_postponed)) = queue.pop_front() {
            let connect = || RpcClient::new(&call.context.endpoint, NodeId::Checker(id));
            let checker = self.hub.checkers.lock().entry(id).or_insert_with(connect).clone();
            if !is_postponed
                && tokio::time::timeout(connect_timeout, checker.connect()).await.is_err()
            {
                queue.push_back((id, true));
                continue;
            }
            let request = request.clone();
            let check = async move { checker.call(&request, CHECK_TIMEOUT).await };
            match call.forward_request(check).await {
                Ok(Ok(attestation)) => attestations.push(attestation),
                Ok(Err(error @ CheckError::InvalidWitness { .. })) => {
                    return Err(call.convert_witness_refusal(error).await);
                }
                Ok(Err(error @ CheckError::MissingRetirementProof { .. })) => {
                    return Err(ApiError::new(ErrorCode::UnknownRegistryVersion, error));
                }
                Ok(Err(error @ CheckError::Overloaded)) => {
                    failure = ApiError::new(ErrorCode::Overloaded, error);
                }
                Ok(Err(error)) => failure = ApiError::new(ErrorCode::Unavailable, error),
                Err(error) => failure = ApiError::new(ErrorCode::Unavailable, error),
            }
            if attestations.len() == usize::from(registry.get_attestation_threshold()) {
                return Ok(attestations);
            }
        }
        Err(failure)
    }
}
