//! A chain's calls to the checkers and the aggregator, made with its real key and credential.

use std::time::Duration;

use buttonwood_deployment::LoadedNode;
use buttonwood_messages::Call;
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, AttestedHeader, Certifications, ChainView,
    GetChain, SubmitHeaders,
};
use buttonwood_messages::checker::{CheckError, CheckWitness, CheckerService};
use buttonwood_node::{AggregatorCallError, NodeContext};
use buttonwood_protocol::{
    Attestation, ChainId, EpochHeader, NodeId, RegistryVersion, SecretKey, SignedHeader,
};
use buttonwood_runtime::Host;
use buttonwood_transport::{Directory, Endpoint, RpcClient};
use bytes::Bytes;
use tokio::time::sleep;

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns a context with the credential of `node` that does not listen, so the node's own process
/// can keep running.
pub fn create_client_context(node: &LoadedNode) -> NodeContext {
    let record = node.records.iter().find(|signed| signed.record.node == node.config.node);
    let endpoint = Endpoint::new(
        Host::real(),
        node.config.network,
        node.genesis.operator_key,
        record.expect("a loaded node has a record").clone(),
        node.credential.clone(),
        Directory::new(node.records.iter().cloned()),
    );
    NodeContext::new(endpoint, node.genesis.clone()).expect("the cluster runs on this genesis")
}

/// Each call retries until it has a final answer, so its caller bounds the time.
pub(crate) struct Hub {
    pub context: NodeContext,
    pub chain: ChainId,
    pub key: SecretKey,
    pub checkers: Vec<RpcClient<CheckerService>>,
}

impl Hub {
    pub fn new(context: NodeContext, node: &LoadedNode) -> Self {
        let endpoint = &context.endpoint;
        let nodes = endpoint.get_directory().list_nodes().into_iter();
        let checkers = nodes.filter(|node| matches!(node, NodeId::Checker(_)));
        Self {
            checkers: checkers.map(|node| RpcClient::new(endpoint, node)).collect(),
            chain: node.config.node.get_chain().expect("the node is a chain replica"),
            key: node.signing_keys[0].clone(),
            context,
        }
    }

    pub fn get_attestation_threshold(&self) -> usize {
        self.context.registry.get().get_attestation_threshold().into()
    }

    pub fn sign_header(
        &self,
        header: EpochHeader,
        attestations: Vec<Attestation>,
    ) -> AttestedHeader {
        let network = self.context.registry.get().get_network();
        AttestedHeader { signed: SignedHeader::sign(header, network, &self.key), attestations }
    }

    /// Returns the threshold of attestations or the first refusal. `first_index`, modulo the number
    /// of checkers, is the checker to ask first.
    pub async fn attest_witness(
        &self,
        witness: Bytes,
        first_index: usize,
    ) -> Result<Vec<Attestation>, CheckError> {
        let minimum_registry_version = self.context.registry.get().get_version();
        let request = CheckWitness { minimum_registry_version, witness }.into();
        let mut attestations = Vec::<Attestation>::new();
        let mut checkers = self.checkers.iter().cycle().skip(first_index % self.checkers.len());
        while attestations.len() < self.get_attestation_threshold() {
            let checker = checkers.next().expect("a network has a checker");
            match checker.call(&request, CALL_TIMEOUT).await {
                Ok(Ok(reply)) => {
                    let attestation =
                        reply.into_attestation().expect("the request has no submission");
                    attestations.retain(|held| held.checker != attestation.checker);
                    attestations.push(attestation);
                }
                Ok(Err(CheckError::Overloaded | CheckError::UnconfirmedCheckpoint(_))) | Err(_) => {
                    sleep(RETRY_INTERVAL).await
                }
                Ok(Err(error)) => return Err(error),
            }
        }
        Ok(attestations)
    }

    async fn call_aggregator<C: Call<AggregatorRequest, AggregatorReply> + Clone>(
        &self,
        call: C,
    ) -> Result<C::Output, AggregatorError> {
        use AggregatorError::{NotLeader, Overloaded};
        loop {
            match self.context.aggregator.call(call.clone()).await {
                Ok(output) => return Ok(output),
                Err(AggregatorCallError::Refused(error))
                    if !matches!(
                        error,
                        NotLeader { .. } | Overloaded | AggregatorError::Unavailable(_)
                    ) =>
                {
                    return Err(error);
                }
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    pub async fn submit_headers(
        &self,
        headers: Vec<AttestedHeader>,
    ) -> Result<Certifications, AggregatorError> {
        self.call_aggregator(SubmitHeaders { headers, checked_version: RegistryVersion(0) })
            .await
            .map(|reply| reply.value)
    }

    pub async fn get_chain_view(&self, chain: ChainId) -> ChainView {
        self.call_aggregator(GetChain { chain }).await.expect("the chain is in the registry")
    }
}

/// Returns whether `error` only says that the chain has certified another header at that height.
pub(crate) fn is_height_taken(error: &AggregatorError) -> bool {
    matches!(error, AggregatorError::Equivocation { .. } | AggregatorError::AlreadyStored { .. })
}
