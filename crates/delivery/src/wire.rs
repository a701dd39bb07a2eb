//! The services and messages between destinations, relayers and sources.
//!
//! No message names the chain that sends it: that is taken from the authenticated connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Amount, ChainId, CheckpointInclusion, ClaimBundle, ClaimPolicy, ClaimedExit, ExitSummary, Hash,
    MAX_POLICY_ENTRIES, NodeId, Payment, Position, TokenId, measure_encoding,
};
use buttonwood_transport::{Redirect, Service};

use crate::{DeliveryPath, Subscription};

/// A sender adds nothing more to a message that has reached this size.
pub const TARGET_MESSAGE_BYTES: usize = 256 << 10;
/// Exceeds [`TARGET_MESSAGE_BYTES`] by more than the largest bundle or subscription.
const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// Bounds each of the two collections of an [`ExitFilter`].
pub const MAX_FILTER_TOKENS: usize = MAX_POLICY_ENTRIES;

/// A relayer charges each destination's requests on each path the bytes that forwarding them takes.
pub const REQUEST_BYTES_PER_SECOND: u64 = 512 << 10;
/// Added for each message and each subscription, whose cost is mostly wake-ups and look-ups.
pub const REQUEST_OVERHEAD_BYTES: usize = 256;
/// A filter is charged as if this many subscriptions in a message to a source shared it, because
/// most destinations use the registry's list of tokens.
const FILTER_SHARING: usize = 16;

/// A destination's subscriptions at its primary relayer.
pub struct SubscriptionService;

impl Service for SubscriptionService {
    const ID: u8 = 20;
    const NAME: &str = "subscription";
    type Request = RelayRequest;
    type Response = Vec<Delivery>;
    const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    const SEND_QUEUE_BYTES: usize = TARGET_MESSAGE_BYTES;
    /// A destination sends a [`RelayRequest::Probe`], and leaves a silent relayer once another one answers.
    /// Closing the connection sooner would discard the bundles of a relayer that is only overloaded.
    const KEEPALIVE_INTERVAL: Option<Duration> = Some(Duration::from_secs(3));
    const PING_TIMEOUT: Duration = Duration::from_secs(7);

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().is_some() && matches!(server, NodeId::Relayer(_))
    }
}

/// One round of a destination's requests for open gaps. They get no further credit, and a source
/// answers them only from epochs that a subscription should have delivered already.
pub struct RescanService;

impl Service for RescanService {
    const ID: u8 = 21;
    const NAME: &str = "rescan";
    type Request = RelayRequest;
    type Response = Vec<Delivery>;
    const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    const SEND_QUEUE_BYTES: usize = TARGET_MESSAGE_BYTES;
    /// Longer than a round, so only the connection of a destination that has stopped is pinged.
    const KEEPALIVE_INTERVAL: Option<Duration> = Some(Duration::from_secs(10));

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        SubscriptionService::is_allowed(client, server)
    }
}

/// Tells a destination how far the sources have examined the rescans of its open [`RescanService`]
/// connection that have [`Subscription::reports_progress`].
pub struct RescanProgressService;

impl Service for RescanProgressService {
    const ID: u8 = 42;
    const NAME: &str = "rescan-progress";
    type Request = ();
    type Response = Vec<RescanProgress>;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    const MAX_IN_FLIGHT_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        SubscriptionService::is_allowed(client, server)
    }
}

/// Tells a destination the sources to which its primary relayer has no connection, whenever they change.
pub struct UnreachableSourcesService;

impl Service for UnreachableSourcesService {
    const ID: u8 = 51;
    const NAME: &str = "unreachable-sources";
    type Request = ();
    type Response = BTreeSet<ChainId>;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = TARGET_MESSAGE_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    const SEND_QUEUE_BYTES: usize = TARGET_MESSAGE_BYTES;
    /// The subscription's connection detects a silent peer, so this one need not.
    const KEEPALIVE_INTERVAL: Option<Duration> = Some(Duration::from_secs(30));
    const PING_TIMEOUT: Duration = SubscriptionService::PING_TIMEOUT;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        SubscriptionService::is_allowed(client, server)
    }
}

/// A relayer's subscriptions at a source's sequencer.
pub struct PublisherService;

impl Service for PublisherService {
    const ID: u8 = 22;
    const NAME: &str = "publisher";
    type Request = PublisherRequest;
    type Response = Publication;
    const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_MESSAGE_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 2;
    const SEND_QUEUE_BYTES: usize = TARGET_MESSAGE_BYTES;
    /// A failover does not wait for it, because the new sequencer announces itself.
    const KEEPALIVE_INTERVAL: Option<Duration> = Some(Duration::from_secs(3));
    /// Closing the connection discards its bundles in flight.
    const PING_TIMEOUT: Duration = Duration::from_secs(4);

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        SubscriptionService::is_allowed(server, client)
    }
}

/// A new sequencer opens and closes this channel, so that a relayer leaves its silent predecessor.
pub struct AnnouncementService;

impl Service for AnnouncementService {
    const ID: u8 = 41;
    const NAME: &str = "sequencer-announcement";
    type Request = ();
    type Response = ();
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;
    const MAX_CONNECTIONS_PER_PEER: usize = 2;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        SubscriptionService::is_allowed(client, server)
    }
}

/// The part of a [`ClaimPolicy`] that a source applies. It needs no registry.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct ExitFilter {
    /// `None` accepts every token.
    pub accepted_tokens: Option<BTreeSet<TokenId>>,
    pub minimum_amounts: BTreeMap<TokenId, Amount>,
}

impl ExitFilter {
    /// With over [`MAX_FILTER_TOKENS`] `listed_tokens` the result may accept more than `policy`, and
    /// the destination refuses the rest on arrival.
    pub fn new(policy: &ClaimPolicy, listed_tokens: &BTreeSet<TokenId>) -> Self {
        let tokens = policy.accepted_tokens.as_ref().unwrap_or(listed_tokens);
        let minimums = policy.minimum_amounts.iter().take(MAX_FILTER_TOKENS);
        Self {
            accepted_tokens: (tokens.len() <= MAX_FILTER_TOKENS).then(|| tokens.clone()),
            minimum_amounts: minimums.map(|(token, amount)| (*token, *amount)).collect(),
        }
    }

    pub fn accepts_payment(&self, payment: &Payment) -> bool {
        self.accepted_tokens.as_ref().is_none_or(|tokens| tokens.contains(&payment.token))
            && self.minimum_amounts.get(&payment.token).is_none_or(|least| payment.amount >= *least)
    }

    /// Returns the bytes that a relayer charges for each subscription, beside its encoding.
    pub fn compute_subscription_cost(&self) -> usize {
        REQUEST_OVERHEAD_BYTES + measure_encoding(self) / FILTER_SHARING
    }

    pub fn is_well_formed(&self) -> bool {
        self.accepted_tokens.as_ref().is_none_or(|tokens| tokens.len() <= MAX_FILTER_TOKENS)
            && self.minimum_amounts.len() <= MAX_FILTER_TOKENS
    }
}

/// From a destination to a relayer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayRequest {
    /// Each subscription replaces this connection's earlier one at that source. Another filter
    /// than the previous one ends all of the earlier subscriptions.
    Subscribe {
        filter: Arc<ExitFilter>,
        subscriptions: Vec<(ChainId, Subscription)>,
    },
    Credit(Vec<CreditGrant>),
    /// Answered by a message without bundles.
    Probe,
}

/// More credit for a subscription on [`DeliveryPath::Subscription`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditGrant {
    /// The source in a [`RelayRequest`], the destination in a [`PublisherRequest`].
    pub chain: ChainId,
    pub subscription_id: u64,
    pub credit: u64,
}

/// Says that the bundles of a rescan have held every accepted exit of its gaps before `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RescanProgress {
    /// The destination in a [`Publication`], the source in a relayer's response.
    pub chain: ChainId,
    pub subscription_id: u64,
    pub position: Position,
    /// What those bundles have left. A receiver that has more has not received them all.
    pub credit: u64,
}

/// From a relayer to a destination.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    pub subscription_id: u64,
    /// See [`Subscription::accept_bundle`].
    pub is_fresh: bool,
    pub source_durations: SourceDurations,
    pub bundle: ClaimBundle,
}

/// How long an epoch's oldest operation took at its source. Unverified, and used only in metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SourceDurations {
    pub commit_ms: u16,
    pub certification_ms: u16,
}

/// From a relayer to a source.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublisherRequest {
    /// The distinct filters of `subscriptions`.
    pub filters: Vec<Arc<ExitFilter>>,
    pub subscriptions: Vec<ForwardedSubscription>,
    pub grants: Vec<CreditGrant>,
    /// The destinations whose subscription on [`DeliveryPath::Subscription`] has ended.
    pub cancellations: Vec<ChainId>,
}

/// Replaces the connection's earlier subscription of the same `destination` and `path`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardedSubscription {
    pub destination: ChainId,
    pub path: DeliveryPath,
    pub filter_index: u32,
    pub subscription: Subscription,
}

/// From a source's replica to a relayer: at most one `Redirect`, then `Serving`, then the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Publication {
    /// The replica is not the sequencer. It closes the connection unless it soon becomes one.
    Redirect(Redirect),
    Serving,
    Exits(Box<EpochExits>),
    Progress(Vec<RescanProgress>),
}

/// Bundles of one certified epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochExits {
    pub source: ExitSummary,
    pub inclusion: CheckpointInclusion,
    pub path: DeliveryPath,
    pub source_durations: SourceDurations,
    pub bundles: Vec<PublishedBundle>,
}

/// A [`ClaimBundle`] without the fields that its [`EpochExits`] holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedBundle {
    pub destination: ChainId,
    pub subscription_id: u64,
    pub is_fresh: bool,
    pub exits: Vec<ClaimedExit>,
    pub exit_proof: Vec<Hash>,
}
