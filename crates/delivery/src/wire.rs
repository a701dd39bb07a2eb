//! The service between sequencers and the *routers*, which are the relayers and the gateways.
//!
//! No request names the chain that sends it: the router takes that from the authenticated connection.
//! A gateway's word about the sender is trusted. A relayer's is not.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::limits::{MAX_BUNDLE_EXITS, MAX_EPOCH_EXITS};
use buttonwood_protocol::{
    ChainId, CheckpointInclusion, ClaimBundle, ClaimMode, ClaimPolicy, ClaimedExit, ExitSummary,
    Gap, Hash, MAX_POLICY_ENTRIES, NodeId, decode, read_list,
};
use buttonwood_transport::Service;
use bytes::Bytes;

use crate::{ExitFilter, FilterId, Generation};

/// A sender adds nothing more to a message that has reached this size.
pub const TARGET_MESSAGE_BYTES: usize = 256 << 10;
/// Exceeds [`TARGET_MESSAGE_BYTES`] by more than the largest item.
const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// An [`EpochContext`] has a path in a checkpoint and one in a retired key's log.
pub const MAX_CONTEXT_BYTES: usize = 1024 + (32 + 64) * size_of::<Hash>();
/// The most hashes that an exit adds to a bundle's proof.
const MAX_PATH_HASHES: usize = MAX_EPOCH_EXITS.ilog2() as usize;
pub const MAX_BODY_BYTES: usize = MAX_BUNDLE_EXITS * (192 + MAX_PATH_HASHES * size_of::<Hash>());
/// Bounds each list of a [`PeerMessage`].
pub const MAX_MESSAGE_RANGES: usize = 16_384;
/// A chain may have joined in a registry version that this node has not fetched yet.
pub const MAX_UNKNOWN_CHAINS: u32 = 256;

/// A sequencer's one connection to a router, for both of its roles.
pub struct DeliveryService;

impl Service for DeliveryService {
    const ID: u8 = 20;
    const NAME: &str = "delivery";
    type Request = RouterRequest;
    type Response = RouterMessage;
    const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    /// Further items wait in the router's fair queue, or in the sequencer's queue for the connection.
    const SEND_QUEUE_BYTES: usize = TARGET_MESSAGE_BYTES;
    /// No delivery waits for it: a source finds a silent relayer by its receipts.
    const KEEPALIVE_INTERVAL: Option<Duration> = Some(Duration::from_secs(10));
    /// Closing the connection discards the bundles of a relayer that is only overloaded.
    const PING_TIMEOUT: Duration = Duration::from_secs(7);

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().is_some() && matches!(server, NodeId::Relayer(_) | NodeId::Gateway(_))
    }
}

/// From a sequencer to a router.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RouterRequest {
    /// The first request, repeated at each change of the policy. It replaces the chain's earlier connection.
    Subscribe(Subscription),
    /// To a relayer, which answers with a receipt. `context` is an encoded [`EpochContext`].
    Push { context: Bytes, bundles: Vec<PushedBundle> },
    /// A gateway delays messages to batch them, unless `is_urgent`.
    Send { is_urgent: bool, messages: Vec<AddressedMessage> },
    /// Answered by [`RouterItem::Filter`].
    GetFilter(ChainId),
    /// The router discards what `source` sends to this chain for that long.
    Suspend { source: ChainId, duration_ms: u16 },
    /// Asks the gateways to fetch this chain's delivery report.
    ReportProblem,
}

/// What a destination accepts, from all sources.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subscription {
    pub filter: Arc<ExitFilter>,
    pub blocked_sources: BTreeSet<ChainId>,
}

impl Subscription {
    pub fn new(policy: &ClaimPolicy) -> Self {
        let filter = Arc::new(ExitFilter::new(policy));
        Self { filter, blocked_sources: policy.blocked_sources.clone() }
    }

    pub fn is_well_formed(&self) -> bool {
        self.filter.is_well_formed() && self.blocked_sources.len() <= MAX_POLICY_ENTRIES
    }
}

/// A [`Subscription`] with the ids of its filters.
#[derive(Default)]
pub struct SourceFilters {
    blocked_sources: BTreeSet<ChainId>,
    /// For the other sources, and for the blocked ones.
    filters: [(FilterId, Arc<ExitFilter>); 2],
}

impl SourceFilters {
    pub fn new(Subscription { filter, blocked_sources }: Subscription) -> Self {
        let filters = [filter, Arc::new(ExitFilter::BLOCKING)].map(|it| (it.compute_id(), it));
        Self { blocked_sources, filters }
    }

    pub fn get_filter(&self, source: ChainId) -> &(FilterId, Arc<ExitFilter>) {
        &self.filters[usize::from(self.is_blocked(source))]
    }

    pub fn is_default(&self) -> bool {
        self.filters[0].0 == FilterId::default() && self.blocked_sources.is_empty()
    }

    fn is_blocked(&self, source: ChainId) -> bool {
        self.blocked_sources.contains(&source)
    }

    pub fn share_filter(&mut self, cache: &mut crate::FilterCache) {
        let (id, filter) = &mut self.filters[0];
        if let Some(shared) = cache.intern_filter(*id, filter) {
            *filter = shared;
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PushedBundle {
    pub destination: ChainId,
    /// Of the filter that the source has applied. The relayer forwards the bundle only if that is current.
    pub filter_id: FilterId,
    /// An encoded [`BundleBody`]. Empty if the filter has refused every exit, which only checks `filter_id`.
    pub body: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddressedMessage {
    pub recipient: ChainId,
    /// Asks for a [`RouterItem::Subscribed`] at the recipient's next subscription, as every bundle does.
    pub is_watching: bool,
    pub message: PeerMessage,
}

/// From a router to a sequencer.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RouterMessage {
    /// How many further pushes the relayer has handled.
    pub receipt_count: u32,
    /// Each with the chain that it is from or about.
    pub items: Vec<(ChainId, RouterItem)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RouterItem {
    Bundle {
        context: Bytes,
        body: Bytes,
    },
    Message(PeerMessage),
    /// The router has discarded something for that chain, which has no connection or a full queue.
    Unreachable,
    /// That chain has a new sequencer or policy, or a bundle had another filter than this.
    Subscribed(FilterId),
    Filter(Arc<ExitFilter>),
    /// Further chains that have had another subscription than the default. A relayer's first message lists all.
    FilteringChains(Vec<ChainId>),
}

/// Between a source and a destination. All ranges are of the source's positions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    /// Asks which parts of these ranges are claimed, the most urgent first.
    Notice(Vec<Gap>),
    /// The parts that are neither claimed nor queued, and the destination's filter. It precedes the [`Self::Acknowledgement`].
    Missing(Vec<Gap>, FilterId),
    Acknowledgement(Acknowledgement),
    /// Returns the credit of the bundles in these ranges, through the relayer that carried them.
    Committed(Vec<Gap>),
    /// The bundle of this range was invalid or dropped.
    Rejected(Gap),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub generation: Generation,
    /// The parts of a notice that are claimed in certified epochs.
    pub claimed: Vec<Gap>,
    /// The destination's filter for this source.
    pub filter_id: FilterId,
    /// Set if the destination has examined only part of the notice.
    pub is_truncated: bool,
    /// How many returnable exits that its filter refuses the source may send a second, if it has had any.
    pub return_share: Option<u16>,
}

impl PeerMessage {
    pub fn get_ranges(&self) -> &[Gap] {
        match self {
            Self::Notice(ranges) | Self::Missing(ranges, _) | Self::Committed(ranges) => ranges,
            Self::Acknowledgement(acknowledgement) => &acknowledgement.claimed,
            Self::Rejected(range) => std::slice::from_ref(range),
        }
    }

    /// The ranges have to be disjoint, so that a message visits each range of a pair about once.
    pub fn is_well_formed(&self) -> bool {
        let mut ranges = match self.get_ranges() {
            [range] => return range.start < range.end,
            ranges => ranges.to_vec(),
        };
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.len() <= MAX_MESSAGE_RANGES
            && ranges.iter().all(|range| range.start < range.end)
            && ranges.windows(2).all(|pair| pair[0].end <= pair[1].start)
    }
}

/// What the bundles of one certified epoch share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochContext {
    pub source: ExitSummary,
    pub inclusion: CheckpointInclusion,
    pub source_durations: SourceDurations,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundleBody {
    #[borsh(deserialize_with = "read_list::<MAX_BUNDLE_EXITS, _, _>")]
    pub exits: Vec<ClaimedExit>,
    pub exit_proof: Vec<Hash>,
}

/// How long an epoch's oldest operation took at its source. Unverified, and used only in metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SourceDurations {
    pub commit_ms: u16,
    pub certification_ms: u16,
}

/// Returns `None` unless the bytes are an unverified bundle of deliverable exits of `sender`. Also returns
/// the range from its first `range_start` to its last exit.
pub fn decode_bundle(
    (sender, destination): (ChainId, ChainId),
    context: &[u8],
    body: &[u8],
) -> Option<(ClaimBundle, Gap, SourceDurations)> {
    if context.len() > MAX_CONTEXT_BYTES || body.len() > MAX_BODY_BYTES {
        return None;
    }
    let EpochContext { source, inclusion, source_durations } = decode(context).ok()?;
    let BundleBody { exits, exit_proof } = decode(body).ok()?;
    let (start, last) = (exits.first()?.range_start, exits.last()?.position);
    let is_deliverable = source.chain == sender
        && !inclusion.is_over_quota
        // A window counts exits, so each has to bound its share of the memory.
        && exit_proof.len() <= exits.len() * MAX_PATH_HASHES
        && (start..Gap::OPEN_END).contains(&last)
        && exits.iter().all(|exit| exit.payment.claim_mode == ClaimMode::Automatic);
    let bundle = ClaimBundle { destination, source, inclusion, exits, exit_proof };
    is_deliverable.then(|| (bundle, Gap { start, end: last.next() }, source_durations))
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
    use buttonwood_protocol::{Amount, Position, encode};

    use super::*;
    use crate::compute_bundle_credit;

    #[test]
    fn the_bytes_of_a_decoded_bundle_stay_within_a_constant_of_its_credit() {
        let mut network = TestNetwork::new(2, Amount(10_000), Position(0));
        let withdrawals = vec![build_withdrawal(1, 1); MAX_BUNDLE_EXITS];
        let input = network.build_input(0, Vec::new(), withdrawals);
        let (epoch, _) = network.execute_epoch(0, input).unwrap();
        let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
        let (source, source_durations) = (epoch.header.compute_summary(), Default::default());
        let context = encode(&EpochContext { source, inclusion, source_durations });
        for exit_count in [1, 2, 30, MAX_BUNDLE_EXITS] {
            let exits = Vec::from_iter(epoch.exits[..exit_count].iter().map(ClaimedExit::from));
            for hash_count in [0, MAX_PATH_HASHES * exit_count, 1_000, 20_000] {
                let exit_proof = vec![Hash::default(); hash_count];
                let body = encode(&BundleBody { exits: exits.clone(), exit_proof });
                let max_bytes = 768 * compute_bundle_credit(exit_count) as usize;
                match decode_bundle((ChainId(0), ChainId(1)), &context, &body) {
                    Some(_) => assert!(body.len() <= max_bytes, "{exit_count}, {hash_count}"),
                    None => assert!(hash_count > MAX_PATH_HASHES * exit_count),
                }
            }
        }
    }
}
