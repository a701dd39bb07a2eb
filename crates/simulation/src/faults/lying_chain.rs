//! A chain lies about returns with its real credential and key, beside its honest replicas (P8).
//!
//! Each lie alters an epoch that the chain has certified. No checker may attest an invalid one, and
//! the aggregator may not certify the other outcome of an exit.

use std::time::Duration;

use buttonwood_deployment::LoadedNode;
use buttonwood_merkle::map::NoSource;
use buttonwood_messages::aggregator::{AttestedHeader, SubmitHeaders};
use buttonwood_messages::chain::{GetCertificate, ReadEpochs};
use buttonwood_messages::checker::{CheckError, CheckWitness, CheckerService};
use buttonwood_node::{AggregatorCallError, NodeContext};
use buttonwood_protocol::{
    Address, Attestation, CertifiedEpoch, ChainId, ClaimReturn, EpochInput, Exit, GroupId, Height,
    NodeId, RegistryVersion, ReturnReason, SignedHeader, Witness, encode,
};
use buttonwood_transport::{Directory, Endpoint, RpcClient};
use tokio::time::timeout;

use super::FaultInjector;
use crate::checks::list_claims;
use crate::configuration::choose;
use crate::{Client, Cluster, Target, Task};

/// The other faults may keep a lie from its answer.
const LIE_TIMEOUT: Duration = Duration::from_secs(10);
const LIAR: Address = Address([0xdd; 20]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReturnLie {
    ReturnFinalExit,
    ReturnTwice,
    ExpireEarly,
    CreditExpiredExit,
    /// Returns an exit to another wallet than its sender.
    RedirectReturn,
    /// Sends a return among its withdrawals, for an exit that it has credited.
    ForgeReturn,
    /// A later epoch returns a credited exit, or credits a returned one.
    RepeatWithOtherOutcome,
    /// A valid epoch does that at the height of the certified one.
    EquivocateOutcome,
}

impl ReturnLie {
    pub const ALL: [Self; 8] = [
        Self::ReturnFinalExit,
        Self::ReturnTwice,
        Self::ExpireEarly,
        Self::CreditExpiredExit,
        Self::RedirectReturn,
        Self::ForgeReturn,
        Self::RepeatWithOtherOutcome,
        Self::EquivocateOutcome,
    ];

    /// Returns whether the lie can be about `exit`, which its epoch has returned for `reason`, or credited.
    fn applies_to(self, exit: &Exit, reason: Option<ReturnReason>) -> bool {
        let terms = exit.payment.terms;
        match self {
            Self::ReturnFinalExit => !terms.is_returnable(),
            Self::CreditExpiredExit => terms.get_deadline_ms().is_some(),
            Self::ForgeReturn => terms.is_returnable() && reason.is_none(),
            _ => terms.is_returnable() && reason != Some(ReturnReason::Expired),
        }
    }

    /// `exit` is the claim at `claim_index` of `input`.
    fn alter_input(self, input: &mut EpochInput, claim_index: u32, exit: &Exit) {
        let reason = match self {
            Self::ExpireEarly => ReturnReason::Expired,
            _ => ReturnReason::BlockedRecipient,
        };
        let mut return_count = 1;
        let was_returned = input.extension.returns.iter().any(|it| it.claim_index == claim_index);
        match self {
            Self::ReturnFinalExit | Self::ExpireEarly => {}
            Self::ReturnTwice => return_count = 2,
            Self::CreditExpiredExit => {
                let deadline_ms = exit.payment.terms.get_deadline_ms().expect("it has a deadline");
                input.timestamp_ms = input.timestamp_ms.max(deadline_ms + 1);
                input.return_expired_claims();
                return_count = 0;
            }
            Self::RedirectReturn => {
                let sources = input.claims.iter_mut().flat_map(|claims| &mut claims.sources);
                let claim = sources.flat_map(|claims| &mut claims.exits).nth(claim_index as usize);
                claim.expect("the epoch has this claim").payment.sender = LIAR;
            }
            Self::ForgeReturn => {
                input.withdrawals = vec![exit.derive_return(reason)];
                return_count = 0;
            }
            Self::RepeatWithOtherOutcome | Self::EquivocateOutcome => {
                // They may have spent the credit.
                input.withdrawals.clear();
                return_count = usize::from(!was_returned);
            }
        }
        let returns = &mut input.extension.returns;
        returns.retain(|it| it.claim_index != claim_index);
        returns.extend(std::iter::repeat_n(ClaimReturn { claim_index, reason }, return_count));
        returns.sort_by_key(|it| it.claim_index);
    }
}

/// Returns the epochs of `chain` from the first on, unless a call fails.
async fn fetch_epochs(client: &Client, chain: ChainId) -> Option<Vec<CertifiedEpoch>> {
    let latest = client.call_chain(chain, Target::Leader, GetCertificate { height: None }).await;
    let (last_height, mut epochs) = (latest.ok()?.header.height, Vec::new());
    while (epochs.len() as u64) < last_height.0 {
        let call = ReadEpochs { from_height: Height(epochs.len() as u64 + 1), max_count: u32::MAX };
        epochs.extend(client.call_chain(chain, Target::Leader, call).await.ok()?);
    }
    Some(epochs)
}

/// Returns `None` if no epoch has a claim that `lie` applies to.
fn build_witness(client: &Client, lie: ReturnLie, epochs: &[CertifiedEpoch]) -> Option<Witness> {
    let (index, claim_index, exit) =
        epochs.iter().enumerate().rev().find_map(|(index, epoch)| {
            let mut claims = (0..).zip(list_claims(epoch));
            let (claim_index, (exit, _)) = claims.find(|(_, it)| lie.applies_to(&it.0, it.1))?;
            Some((index, claim_index, exit))
        })?;
    let (certified, mut witness) = (&epochs[index], epochs[index].record.witness.clone());
    lie.alter_input(&mut witness.input, claim_index, &exit);
    let mut parent_count = index;
    if lie == ReturnLie::RepeatWithOtherOutcome {
        parent_count += 1;
        witness.input.token_operations.clear();
    }
    let genesis = &client.network.chain_geneses[certified.certificate.header.chain.0 as usize];
    let mut state = genesis.build_state().expect("the chain runs on this genesis");
    for epoch in &epochs[..parent_count] {
        state.execute(&epoch.record.witness.input, &NoSource).expect("a certified epoch is valid");
    }
    // If the rules accept the lie, the checker must not refuse it merely for a missing map node.
    witness.previous = match state.execute(&witness.input, &NoSource) {
        Ok((_, previous)) => previous,
        Err(_) if parent_count == index => witness.previous,
        Err(_) => {
            let mut previous = witness.previous;
            (previous.header, previous.frontier) =
                (state.get_header().clone(), state.get_frontier().to_vec());
            [previous.balances, previous.nullifiers, previous.exit_cursors] =
                state.get_maps().map(|map| map.finish_recording());
            previous
        }
    };
    // The lie may need a later version of the encoding.
    let retirement_proofs = witness.retirement_proofs;
    Some(Witness { retirement_proofs, ..Witness::new(witness.previous, witness.input) })
}

/// Returns a context with the credential of `node` that does not listen, so its process keeps running.
fn create_context(client: &Client, node: &LoadedNode) -> NodeContext {
    let record = node.records.iter().find(|signed| signed.record.node == node.config.node);
    let endpoint = Endpoint::new(
        client.endpoint.get_host().clone(),
        node.config.network,
        node.genesis.operator_key,
        record.expect("a loaded node has a record").clone(),
        node.credential.clone(),
        Directory::new(node.records.iter().cloned()),
    );
    NodeContext::new(endpoint, node.genesis.clone()).expect("the cluster runs on this genesis")
}

/// Lists the checkers' answers to `witness`.
async fn ask_checkers(
    context: &NodeContext,
    witness: &Witness,
) -> Vec<Result<Attestation, CheckError>> {
    let (minimum_registry_version, witness) = (RegistryVersion(0), encode(witness).into());
    let request = &CheckWitness { minimum_registry_version, witness }.into();
    let nodes = context.endpoint.get_directory().list_nodes().into_iter();
    let calls = nodes.filter(|node| matches!(node, NodeId::Checker(_))).map(async |node| {
        let checker = RpcClient::<CheckerService>::new(&context.endpoint, node);
        let answer = checker.call(request, LIE_TIMEOUT / 2).await.ok()?;
        Some(answer.map(|reply| reply.into_attestation().expect("the request has no submission")))
    });
    futures::future::join_all(calls).await.into_iter().flatten().collect()
}

/// Sends `lie` as the chain of the replica `node`. Returns the refusal, or `None` without a final one.
///
/// # Panics
/// If the hub accepts the lie.
async fn send_lie(client: Client, node: LoadedNode, lie: ReturnLie) -> Option<String> {
    let chain = node.config.node.get_chain().expect("the node is a chain replica");
    let witness = build_witness(&client, lie, &fetch_epochs(&client, chain).await?)?;
    let context = create_context(&client, &node);
    let answers = ask_checkers(&context, &witness).await;
    let attestations = Vec::from_iter(answers.iter().flatten().copied());
    if lie != ReturnLie::EquivocateOutcome {
        assert!(attestations.is_empty(), "a checker attested {lie:?} of chain {chain}");
        let mut errors = answers.into_iter().filter_map(Result::err);
        return Some(
            errors.find(|it| matches!(it, CheckError::InvalidWitness { .. }))?.to_string(),
        );
    }
    let header = witness.execute().ok().filter(|_| !attestations.is_empty())?.header;
    let signed = SignedHeader::sign(header, client.network.id, node.signing_keys.last()?);
    let headers = vec![AttestedHeader { signed, attestations }];
    let call = SubmitHeaders { headers, checked_version: RegistryVersion(0) };
    match context.aggregator.call(call).await {
        Ok(_) => panic!("the aggregator certified a second outcome of an exit to chain {chain}"),
        Err(AggregatorCallError::Refused(error)) => Some(error.to_string()),
        Err(_) => None,
    }
}

impl Cluster {
    /// Starts to send `lie` as `chain`. The task's result is the hub's refusal, if it got a final one.
    pub fn start_lie(&self, chain: ChainId, lie: ReturnLie) -> Task<Option<String>> {
        let replica = NodeId::Replica { group: GroupId::Chain(chain), index: 0 };
        let program = self.programs[&self.get_machine(replica)].clone();
        let observations = self.observations.clone();
        self.spawn_task(NodeId::Operator, move |client| async move {
            let refusal =
                timeout(LIE_TIMEOUT, send_lie(client, program.load_node(), lie)).await.ok()??;
            observations.lock().counters.add_count(format!("refused lie: {lie:?}"), 1);
            Some(refusal)
        })
    }
}

impl FaultInjector<'_> {
    pub(super) fn lie_about_returns(&mut self) {
        let chain = choose(&mut self.random, &Vec::from_iter(self.cluster.network.list_chains()));
        let lie = choose(&mut self.random, &ReturnLie::ALL);
        self.cluster.log_action(format_args!("chain {chain} lies: {lie:?}"));
        self.lies.push(self.cluster.start_lie(chain, lie));
    }
}
