//! A chain with one account, which holds all that the chain is sent.
//!
//! An epoch's input is durable before its header is signed, and the header follows from the inputs
//! alone. So a restart signs the same header again, and never another one for that height.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use buttonwood_client::{Client, HubClient, MAX_HUB_PAYLOAD_BYTES, RetryPolicy};
use buttonwood_protocol::limits::MAX_TIMELY_LAG_MS;
use buttonwood_protocol::{
    Amount, Certificate, ChainId, ChainState, CheckpointCache, ClaimBundle, EpochHeader,
    EpochInput, ExecutedEpoch, Height, NoSource, OutflowLimit, OutflowTracker, PaymentTerms,
    Position, Registry, SecretKey, TokenId, TransferId, VerifiedClaims, Withdrawal, Witness,
    decode, encode, measure_encoding, merge_claims,
};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::journal::Journal;

/// Within these two limits, a witness usually fits `MAX_HUB_PAYLOAD_BYTES`.
const MAX_EPOCH_BUNDLES: usize = 512;
const MAX_EPOCH_CREDITS: usize = 16_000;
/// A key rotation adds up to this to a witness for each of its checkpoints.
const MAX_RETIREMENT_PROOF_BYTES: usize = 4 + 64 * 32;
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RETURNS_PER_BUNDLE: usize = 1_000;
const MAX_RETURN_BUNDLES_PER_EPOCH: usize = 32;

pub struct Chain {
    client: Client,
    hub: HubClient,
    journal: Journal,
    first_header: EpochHeader,
    /// Unusable after an error, which therefore ends the process.
    state: ChainState,
    /// Whether the last header was certified more than `MAX_TIMELY_LAG_MS` after its timestamp.
    is_header_stale: bool,
    /// For each source, the position after its last credited exit.
    cursors: BTreeMap<ChainId, Position>,
    /// The claim proof of each withdrawal.
    proofs: BTreeMap<TransferId, ClaimBundle>,
    /// The claim proofs of the returns for which this process has no credit, the newest first. A return
    /// has the transfer id that its sender chose, so it must not replace one of `proofs`.
    pending_returns: VecDeque<ClaimBundle>,
}

/// Returns the next bundles of `source`, up to an epoch's limits, `SOURCE_TIMEOUT` or an error.
async fn fetch_bundles(
    client: Client,
    source: ChainId,
    destination: ChainId,
    mut from: Position,
) -> Vec<ClaimBundle> {
    let (mut bundles, mut exit_count, started_at) = (Vec::new(), 0, Instant::now());
    while bundles.len() < MAX_EPOCH_BUNDLES
        && exit_count < MAX_EPOCH_CREDITS
        && started_at.elapsed() < SOURCE_TIMEOUT
        && let Ok(Some(bundle)) = client.get_incoming_exits(source, destination, from).await
        && let Some(last_exit) = bundle.exits.last()
    {
        (from, exit_count) = (last_exit.position.next(), exit_count + bundle.exits.len());
        bundles.push(bundle);
    }
    bundles
}

impl Chain {
    pub fn new(client: Client, id: ChainId, key: SecretKey, journal: Journal) -> Result<Self> {
        let registry = client.get_registry();
        let record =
            registry.get_chain(id).with_context(|| format!("chain {id} is not admitted"))?;
        ensure!(!record.has_replicas, "chain {id} is run by replicas");
        let first_header = registry.get_first_header(id).context("no first header")?.clone();
        let state = ChainState::open(first_header.clone(), Vec::new());
        Ok(Self {
            hub: HubClient::new(client.clone(), id, key),
            state: state.context("the first header is not empty")?,
            client,
            journal,
            first_header,
            is_header_stale: false,
            cursors: BTreeMap::new(),
            proofs: BTreeMap::new(),
            pending_returns: VecDeque::new(),
        })
    }

    pub fn get_height(&self) -> Height {
        self.state.get_header().height
    }

    pub fn get_balance(&mut self, token: TokenId) -> Result<Amount> {
        Ok(self.state.balances.get_balance(token, &NoSource)?)
    }

    /// Certifies one epoch, which credits the incoming exits that the sources have now, and
    /// delivers the returns of expired ones.
    pub async fn credit_incoming_exits(&mut self) -> Result<()> {
        let _lock = self.journal.acquire_lock()?;
        self.certify_pending().await?;
        self.client.get_network_info().await?;
        let (id, registry) = (self.state.get_header().chain, self.client.get_registry());
        // One attempt each, and concurrently, so that a stalled source delays only its own exits.
        let client = self.client.with_retry_policy(RetryPolicy {
            attempt_timeout: SOURCE_TIMEOUT,
            ..RetryPolicy::none()
        });
        let mut requests = JoinSet::new();
        for source in (0..registry.get_chain_count()).map(ChainId) {
            let (client, from) = (client.clone(), self.cursors.get(&source).copied());
            if !registry.lacks_replicas(source) {
                let from = from.unwrap_or_default();
                requests.spawn(fetch_bundles(client, source, id, from));
            }
        }
        let lists = requests.join_all().await.into_iter();
        let mut bundles = Vec::from_iter(lists.flat_map(|list| list.into_iter().enumerate()));
        // Sources alternate, and each epoch starts with another, so that none starves.
        let (height, chain_count) = (self.get_height().0, u64::from(registry.get_chain_count()));
        bundles.sort_by_key(|(index, bundle)| {
            (*index, (u64::from(bundle.source.chain.0) + height) % chain_count)
        });
        let (mut claims, mut credit_count) = (Vec::new(), 0);
        for (_, bundle) in bundles.into_iter().take(MAX_EPOCH_BUNDLES) {
            credit_count += bundle.exits.len();
            if credit_count > MAX_EPOCH_CREDITS {
                break;
            }
            claims.extend(self.select_unclaimed(bundle)?);
        }
        while !self.seal_epoch(claims.clone(), Vec::new()).await? {
            claims.truncate(claims.len() / 2);
        }
        self.deliver_returns(&client).await;
        Ok(())
    }

    /// No relayer can reach this chain, so it claims its returns itself. A claim is safe to repeat.
    async fn deliver_returns(&mut self, client: &Client) {
        let bundle_count = self.pending_returns.len().min(MAX_RETURN_BUNDLES_PER_EPOCH);
        let mut claims = JoinSet::new();
        for mut bundle in Vec::from_iter(self.pending_returns.drain(..bundle_count)) {
            let sequence = bundle.inclusion.get_checkpoint().sequence;
            if let Ok(proof) = self.hub.get_retirement_proof(sequence).await {
                bundle.inclusion.retirement_proof = proof;
            }
            let client = client.clone();
            claims.spawn(async move {
                let results = client.claim(&bundle).await;
                (!results.is_ok_and(|results| results.iter().all(Result::is_ok))).then_some(bundle)
            });
        }
        self.pending_returns.extend(claims.join_all().await.into_iter().flatten());
    }

    /// Pays `withdrawal` unless its transfer id has been paid, and returns its claim proof.
    pub async fn withdraw(&mut self, withdrawal: Withdrawal) -> Result<ClaimBundle> {
        let _lock = self.journal.acquire_lock()?;
        self.certify_pending().await?;
        let Withdrawal { destination, payment } = withdrawal;
        if self.proofs.contains_key(&payment.transfer_id) {
            // A recovery may have discarded its epoch.
            self.confirm_header().await?;
        } else {
            // Under an outflow limit, the aggregator remembers the lag of stale withdrawals until a
            // timely header. If this one became stale too, it would have to wait for as long a lag.
            while self.is_header_stale {
                self.seal_epoch(Vec::new(), Vec::new()).await?;
            }
            let is_sealed = self.seal_epoch(Vec::new(), vec![withdrawal]).await?;
            ensure!(is_sealed, "the witness of one withdrawal is too large");
        }
        let mut proof = self.proofs[&payment.transfer_id].clone();
        if (proof.destination, proof.exits[0].payment) != (destination, payment) {
            bail!("transfer id {} was used for another withdrawal", payment.transfer_id);
        }
        let sequence = proof.inclusion.get_checkpoint().sequence;
        proof.inclusion.retirement_proof = self.hub.get_retirement_proof(sequence).await?;
        Ok(proof)
    }

    fn select_unclaimed(&mut self, bundle: ClaimBundle) -> Result<Option<VerifiedClaims>> {
        let (source, nullifiers) = (bundle.source.chain, &mut self.state.nullifiers);
        let claims = bundle.verify(&self.client.get_registry(), &CheckpointCache::default())?;
        Ok(claims.retain_exits(|exit| {
            let gap = nullifiers.find_gap(source, exit.position, &NoSource);
            gap.is_ok_and(|gap| gap.start <= exit.range_start)
        }))
    }

    /// Fails unless the aggregator holds the journal's last header. Returns the aggregator's time.
    async fn confirm_header(&self) -> Result<u64> {
        let (view, header) = (self.hub.get_chain_view().await?, self.state.get_header());
        ensure!(
            view.header == *header,
            "the journal ends at height {} but the aggregator holds another header, at height {}; \
             stopping to prevent a fork",
            header.height,
            view.header.height
        );
        Ok(view.quota.time_ms)
    }

    /// Returns `false`, with the state unchanged, if the witness is too large for a gateway.
    async fn seal_epoch(
        &mut self,
        claims: Vec<VerifiedClaims>,
        withdrawals: Vec<Withdrawal>,
    ) -> Result<bool> {
        let (timestamp_ms, header) = (self.confirm_header().await?, self.state.get_header());
        let registry = self.client.fetch_latest_registry().await?;
        for Withdrawal { destination, .. } in &withdrawals {
            ensure!(registry.get_chain(*destination).is_some(), "there is no chain {destination}");
            ensure!(!registry.is_chain_closed(*destination), "chain {destination} is closed");
            ensure!(!registry.is_chain_draining(*destination), "chain {destination} is draining");
        }
        let (height, mut input) = (
            header.height.next(),
            EpochInput {
                timestamp_ms,
                registry_version: registry.get_version().max(header.registry_version),
                stored_height: header.height,
                claims: merge_claims(claims),
                withdrawals,
                ..EpochInput::default()
            },
        );
        input.return_expired_claims();
        input.extension.outflow_limits = self.list_outflow_limits(&registry, &input)?;
        // An invalid input must never become durable: the chain could not get past it.
        let (epoch, previous) = self.state.execute(&input, &NoSource)?;
        let witness = Witness::new(previous, input);
        let proof_bytes = witness.input.claims.len() * MAX_RETIREMENT_PROOF_BYTES;
        if measure_encoding(&witness) + proof_bytes > MAX_HUB_PAYLOAD_BYTES {
            self.state = ChainState::open(self.first_header.clone(), Vec::new())
                .expect("`new` has opened it");
            // The replay lists them again.
            self.pending_returns.clear();
            return self.certify_pending().await.map(|()| false);
        }
        self.journal.write_record(&format!("input-{height}"), &encode_input(&witness.input))?;
        self.finish_epoch(epoch, witness).await.map(|()| true)
    }

    /// Fails if the withdrawals of `input` exceed a limit that the operator has set.
    fn list_outflow_limits(
        &mut self,
        registry: &Registry,
        input: &EpochInput,
    ) -> Result<Vec<(TokenId, OutflowLimit)>> {
        let rules = registry.build_chain_rules(self.first_header.chain, input.registry_version);
        let mut outflows = OutflowTracker::new(self.state.balances.list_outflow_levels(&NoSource)?);
        outflows.set_limits(rules.outflow_limits);
        input.iterate_credits().for_each(|exit| outflows.add_credit(&exit.payment));
        let outputs =
            Vec::from_iter(input.withdrawals.iter().map(|it| it.to_output(input.timestamp_ms)));
        outflows.check_outputs(&outputs, input.timestamp_ms)?;
        outflows.add_outputs(&outputs);
        Ok(outflows.finish_epoch(input.timestamp_ms))
    }

    /// Replays the epochs that this process has not seen, and gets the last one certified.
    async fn certify_pending(&mut self) -> Result<()> {
        while let Some(bytes) =
            self.journal.read_record(&format!("input-{}", self.get_height().next()))?
        {
            let input = decode_input(&bytes)?;
            let (epoch, previous) = self.state.execute(&input, &NoSource)?;
            self.finish_epoch(epoch, Witness::new(previous, input)).await?;
        }
        Ok(())
    }

    async fn finish_epoch(&mut self, epoch: ExecutedEpoch, witness: Witness) -> Result<()> {
        let name = format!("certificate-{}", epoch.header.height);
        let certificate: Certificate = match self.journal.read_record(&name)? {
            Some(bytes) => decode(&bytes)?,
            None => {
                let certificate = self.hub.certify_epoch(&witness, epoch.header.clone()).await?;
                self.journal.write_record(&name, &encode(&certificate))?;
                certificate
            }
        };
        ensure!(certificate.header == epoch.header, "record {name} does not match its input");
        let certified_at_ms = certificate.inclusion.get_checkpoint().time_ms;
        self.is_header_stale =
            certified_at_ms.saturating_sub(epoch.header.timestamp_ms) > MAX_TIMELY_LAG_MS;
        self.cursors.extend(epoch.credits.iter().map(|exit| (exit.source, exit.position.next())));
        let build_proof =
            |indexes: &[u64]| ClaimBundle::from_epoch(&epoch, &certificate.inclusion, indexes);
        let mut return_indexes = BTreeMap::<ChainId, Vec<u64>>::new();
        for (index, exit) in (0..).zip(&epoch.exits) {
            if let PaymentTerms::Return { .. } = exit.payment.terms {
                return_indexes.entry(exit.destination).or_default().push(index);
            } else {
                self.proofs.insert(exit.payment.transfer_id, build_proof(&[index]));
            }
        }
        for indexes in return_indexes.values().flat_map(|it| it.chunks(MAX_RETURNS_PER_BUNDLE)) {
            self.pending_returns.push_front(build_proof(indexes));
        }
        Ok(())
    }
}

fn encode_input(input: &EpochInput) -> Vec<u8> {
    encode(&(input, &input.extension))
}

/// A journal of release 0.3.0 has inputs without an extension.
fn decode_input(bytes: &[u8]) -> Result<EpochInput> {
    let extended = decode(bytes).map(|(input, extension)| EpochInput { extension, ..input });
    Ok(extended.or_else(|_| decode(bytes))?)
}
