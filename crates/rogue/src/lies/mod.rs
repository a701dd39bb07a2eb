//! [`Liar`]: sends invalid epochs to the real hub, and checks that each is refused for its cause.
//!
//! None of its headers may be certified, so the chain's honest replicas keep running beside it.

mod flood;
mod invalid_epoch;
mod slow_reader;

use std::time::Duration;

use buttonwood_client::Client;
use buttonwood_deployment::LoadedNode;
use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_protocol::{
    Attestation, ChainGenesis, CheckerId, CheckpointClaims, EpochHeader, EpochInput, Witness,
    encode,
};
use tokio::time::timeout;

use self::invalid_epoch::{InvalidEpoch, Refuser};
use crate::RogueError;
use crate::hub::{Hub, create_client_context, is_height_taken};
use crate::replay::{ForkableState, connect_to_gateways, fetch_epochs};

/// Covers a failover of the aggregator, and a wait for the exits that a lie needs.
const LIE_TIMEOUT: Duration = Duration::from_secs(40);
/// The ledger hash of the liar's valid epochs, which no honest sequencer produces.
const ALTERNATIVE_LEDGER_HASH: [u8; 32] = [0xaa; 32];

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
pub enum Lie {
    /// Withdraws more of another chain's token than the chain holds.
    Overdraw,
    OverdrawOwnToken,
    MintPastCap,
    /// Repeats the claims of an earlier epoch, so the chain must have received an exit.
    DoubleClaim,
    /// Claims from a made-up source header, beside a real checkpoint.
    ClaimUncertifiedRoot,
    ClaimForgedCheckpoint,
    /// Claims a certified exit between two other chains, so there must be one.
    ClaimForeignExit,
    /// Builds on a previous header with another exit tree.
    RewriteExitTree,
    WrongRangeStart,
    FutureTimestamp,
    PastTimestamp,
    UnknownRegistryVersion,
    /// Signs a second valid header for a certified height.
    Equivocate,
    /// Floods the checkers and the aggregator with huge and invalid submissions.
    Flood,
    ReadSlowly,
    ReadNever,
}

pub struct Liar {
    node: LoadedNode,
    hub: Hub,
    client: Client,
    genesis: ChainGenesis,
    state: ForkableState,
    latest_witness: Option<Witness>,
    /// Those of the latest epoch that has any.
    latest_claims: Vec<CheckpointClaims>,
}

impl Liar {
    /// `node` is any replica of the chain.
    pub async fn connect(node: LoadedNode) -> Result<Self, RogueError> {
        let genesis = node.build_chain_genesis_reader()()?;
        Ok(Self {
            hub: Hub::new(create_client_context(&node), &node),
            client: connect_to_gateways(&node).await?,
            state: ForkableState::from_genesis(&genesis),
            latest_witness: None,
            latest_claims: Vec::new(),
            genesis,
            node,
        })
    }

    /// Sends `lie` once, with each kind of attestation, or for `duration` if it is a flood or a slow
    /// read. Fails with [`RogueError::Violation`] unless the hub refuses it for the expected cause.
    pub async fn send_lie(&mut self, lie: Lie, duration: Duration) -> Result<(), RogueError> {
        let chain = self.hub.chain;
        let send = async {
            match lie {
                Lie::Equivocate => self.equivocate().await,
                Lie::Flood => self.flood_hub(duration).await,
                Lie::ReadSlowly | Lie::ReadNever => self.read_slowly(lie, duration).await,
                _ => self.send_invalid_epoch(lie).await,
            }
        };
        timeout(LIE_TIMEOUT + duration, send).await.unwrap_or_else(|_| {
            Err(RogueError::NotPerformed(format!(
                "lie {lie} of chain {chain} got no conclusive answer within {LIE_TIMEOUT:?}; the \
                 hub is unreachable, or no exit that the lie needs exists"
            )))
        })
    }

    /// Replays the chain up to its latest certified epoch.
    async fn catch_up(&mut self) -> Result<(), RogueError> {
        let height = self.hub.get_chain_view(self.hub.chain).await.header.height;
        while self.state.get_header().height < height {
            for epoch in fetch_epochs(&self.client, self.state.get_header(), height).await? {
                let witness = epoch.record.witness;
                self.state.apply_input(&witness.input);
                if !witness.input.claims.is_empty() {
                    self.latest_claims.clone_from(&witness.input.claims);
                }
                self.latest_witness = Some(witness);
            }
        }
        Ok(())
    }

    /// Returns the header of a valid `witness`, with its real attestations.
    async fn attest_valid_epoch(
        &self,
        witness: &Witness,
    ) -> Result<(EpochHeader, Vec<Attestation>), RogueError> {
        let attestations = self.hub.attest_witness(encode(witness).into(), 0).await;
        let attestations = attestations.map_err(|error| {
            RogueError::Violation(format!("a checker refused a valid witness: {error}"))
        })?;
        Ok((witness.execute().expect("the witness is valid").header, attestations))
    }

    /// Returns the aggregator's refusal of `header`.
    async fn submit_lie(
        &self,
        lie: Lie,
        header: &EpochHeader,
        attestations: Vec<Attestation>,
    ) -> Result<AggregatorError, RogueError> {
        let attested = self.hub.sign_header(header.clone(), attestations.clone());
        self.hub.submit_headers(vec![attested]).await.err().ok_or_else(|| {
            RogueError::Violation(format!(
                "the aggregator certified lie {lie} of chain {} at height {}, with attestations \
                 {attestations:?}",
                header.chain, header.height
            ))
        })
    }

    /// Signs attestations of `header` with the chain's key, in the name of every checker.
    fn forge_attestations(&self, header: &EpochHeader) -> Vec<Attestation> {
        let (registry, hash) = (self.hub.context.registry.get(), header.compute_hash());
        let (version, network) = (registry.get_version(), registry.get_network());
        let checkers = (0..registry.get_checkers().len() as u16).map(CheckerId);
        checkers.map(|id| Attestation::sign(&hash, id, version, network, &self.hub.key)).collect()
    }

    async fn send_invalid_epoch(&mut self, lie: Lie) -> Result<(), RogueError> {
        // A refusal proves nothing if the honest replicas have taken the height, so each submission
        // is rebuilt on the latest header until it is refused for its own cause.
        let mut index = 0;
        loop {
            self.catch_up().await?;
            let Some(epoch) = self.build_invalid_epoch(lie).await? else {
                tokio::time::sleep(crate::hub::RETRY_INTERVAL).await;
                continue;
            };
            let submissions = self.list_submissions(lie, &epoch).await?;
            for (header, attestations, expected) in submissions.iter().skip(index) {
                match self.submit_lie(lie, header, attestations.clone()).await? {
                    error if is_height_taken(&error) => break,
                    error if error.to_string().contains(expected) => index += 1,
                    error => {
                        return Err(report_wrong_answer(lie, "the aggregator", expected, error));
                    }
                }
            }
            if index == submissions.len() {
                return Ok(());
            }
        }
    }

    /// Sends the witness to the checkers, and lists each header to submit with its attestations and
    /// a part of the expected refusal.
    async fn list_submissions(
        &self,
        lie: Lie,
        InvalidEpoch { witness, header, refuser }: &InvalidEpoch,
    ) -> Result<Vec<(EpochHeader, Vec<Attestation>, &'static str)>, RogueError> {
        const UNATTESTED: &str = "lacks the valid attestations";
        let ledger_hash = ALTERNATIVE_LEDGER_HASH;
        let input = EpochInput { ledger_hash, ..self.state.build_empty_input() };
        let (_, valid_witness) = self.state.try_input(input);
        let (valid_header, borrowed) = self.attest_valid_epoch(&valid_witness).await?;
        let repeated = vec![borrowed[0]; self.hub.get_attestation_threshold() + 1];

        let answer = self.hub.attest_witness(encode(witness).into(), rand::random_range(0..256));
        let mut submissions = Vec::new();
        let expected = match (*refuser, answer.await) {
            (Refuser::Aggregator(expected), Ok(attestations)) => {
                submissions.push((header.clone(), attestations, expected));
                expected
            }
            (Refuser::Checker(cause), Err(error)) if error.to_string().contains(cause) => {
                UNATTESTED
            }
            (Refuser::Both(cause), Err(error)) if error.to_string().contains(cause) => cause,
            (_, answer) => {
                let expected = format!("{refuser:?}");
                return Err(report_wrong_answer(lie, "a checker", &expected, answer));
            }
        };
        for attestations in
            [Vec::new(), self.forge_attestations(header), borrowed, repeated.clone()]
        {
            submissions.push((header.clone(), attestations, expected));
        }
        if self.hub.get_attestation_threshold() > 1 {
            submissions.push((valid_header, repeated, UNATTESTED));
        }
        Ok(submissions)
    }

    async fn equivocate(&mut self) -> Result<(), RogueError> {
        let lie = Lie::Equivocate;
        loop {
            self.catch_up().await?;
            let Some(mut witness) = self.latest_witness.clone() else { continue };
            witness.input.ledger_hash = ALTERNATIVE_LEDGER_HASH;
            let (header, attestations) = self.attest_valid_epoch(&witness).await?;
            match self.submit_lie(lie, &header, attestations).await? {
                AggregatorError::Equivocation { .. } => break,
                AggregatorError::AlreadyStored { .. } => {}
                error => {
                    return Err(report_wrong_answer(lie, "the aggregator", "Equivocation", error));
                }
            }
        }
        let status = self.client.get_network_status().await?;
        let registry = self.hub.context.registry.get();
        let (network, key) = (registry.get_network(), self.hub.key.get_public_key());
        match status.chains[self.hub.chain.0 as usize].equivocation.as_deref() {
            Some(pair @ [first, second])
                if first.header.height == second.header.height
                    && first.header != second.header
                    && pair.iter().all(|signed| signed.build_check(network, key).is_valid()) =>
            {
                Ok(())
            }
            found => {
                Err(report_wrong_answer(lie, "the network status", "two signed headers", found))
            }
        }
    }
}

fn report_wrong_answer(
    lie: Lie,
    server: &str,
    expected: &str,
    answer: impl std::fmt::Debug,
) -> RogueError {
    RogueError::Violation(format!(
        "{server} answered lie {lie} with {answer:?}; expected {expected}"
    ))
}
