//! Whatever a destination or a relayer sends, a source's work stays within a constant of what it charges.

use std::time::Duration;

use buttonwood_protocol::testing::TestNetwork;
use buttonwood_protocol::{Amount, ChainId, Gap, NodeId, Position};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::item_budget::{FREE_VISITS, MAX_DEBT, TIME_PER_VISIT};
use super::state::{PendingMessage, PublisherState};
use crate::ranges::STEP_COUNT;
use crate::wire::{Acknowledgement, MAX_MESSAGE_RANGES, PeerMessage, RouterItem, RouterMessage};
use crate::{DeliveryProgress, ExitFilter, HeldExits};

const RELAYER: NodeId = NodeId::Relayer(0);
const GATEWAY: NodeId = NodeId::Gateway(0);
const DESTINATIONS: [ChainId; 4] = [ChainId(1), ChainId(2), ChainId(3), ChainId(4)];
const ALL_POSITIONS: Gap = Gap { start: Position(0), end: Position(1 << 20) };
/// The most steps for each range that an item lists, and for each visit that it is charged.
const STEPS_PER_CHARGE: usize = 40;

/// A source with an unknown range for each destination, and the counts of what its routers have sent.
struct Source {
    state: PublisherState,
    now: Instant,
    listed_count: usize,
    visit_count: usize,
}

impl Source {
    fn new() -> Self {
        let (registry, now) =
            (TestNetwork::new(5, Amount(1), Position(0)).registry, Instant::now());
        let (range, filter_id) = (ALL_POSITIONS, Default::default());
        let held =
            vec![(DESTINATIONS[0], HeldExits { range, filter_id, listed_token_count: None })];
        let progress = DeliveryProgress { held, ..Default::default() };
        let mut state = PublisherState::new(Default::default(), registry.into(), progress, 0, now);
        state.set_connected(RELAYER, true, now);
        state.set_connected(GATEWAY, true, now);
        let discovery = state.get_discovery().unwrap();
        state.complete_discovery(discovery, (ALL_POSITIONS.end, DESTINATIONS.into()), now);
        Self { state, now, listed_count: 0, visit_count: 0 }
    }

    /// Returns the most steps that it has taken without a pause.
    fn send_items(&mut self, router: NodeId, items: Vec<(ChainId, RouterItem)>) -> usize {
        for (_, item) in &items {
            self.listed_count += FREE_VISITS;
            if let RouterItem::Message(message) = item {
                self.listed_count += message.get_ranges().len();
            }
        }
        let mut message = PendingMessage::new(RouterMessage { receipt_count: 1, items });
        let mut max_step_count = 0;
        while !message.is_finished() {
            let initial_count = STEP_COUNT.get();
            self.visit_count += self.state.handle_message(router, &mut message, self.now);
            max_step_count = max_step_count.max(STEP_COUNT.get() - initial_count);
        }
        max_step_count
    }

    /// Gives `destination` about 60,000 ranges, of which half are unsent.
    fn split_ranges(&mut self, destination: ChainId) {
        for first in [0, 30_000] {
            let starts = (first..first + 30_000).step_by(2);
            let ranges = starts.map(|it| Gap { start: Position(it), end: Position(it + 1) });
            let message = PeerMessage::Missing(ranges.collect(), Default::default());
            self.send_items(RELAYER, vec![(destination, RouterItem::Message(message))]);
        }
    }

    /// Also starts the trims and look-ups that the shell would.
    fn run_for(&mut self, duration: Duration) {
        self.now += duration;
        self.state.handle_deadline(self.now);
        let ranges = self.state.take_untrimmed_ranges();
        self.state.trim_ranges(&ranges, ranges.iter().map(|it| it.1.end).collect(), self.now);
        while self.state.take_lookup(self.now).is_some() {}
    }
}

fn draw_item(random: &mut Xoshiro256PlusPlus) -> RouterItem {
    let start = random.random_range(0..100_000);
    let ranges = match random.random_range(0..3) {
        0 => vec![ALL_POSITIONS],
        1 => vec![Gap { start: Position(start), end: Position(start + 1) }],
        _ => {
            Vec::from_iter((0..random.random_range(1..MAX_MESSAGE_RANGES as u64 / 64)).map(|it| {
                Gap { start: Position(start + 200 * it), end: Position(start + 200 * it + 199) }
            }))
        }
    };
    let filter = if random.random() { ExitFilter::BLOCKING } else { ExitFilter::default() };
    let filter_id = filter.compute_id();
    match random.random_range(0..7) {
        0 => RouterItem::Message(PeerMessage::Missing(ranges, filter_id)),
        1 => RouterItem::Message(PeerMessage::Committed(ranges)),
        2 => RouterItem::Message(PeerMessage::Rejected(ranges[0])),
        3 => RouterItem::Message(PeerMessage::Acknowledgement(Acknowledgement {
            generation: Default::default(),
            claimed: vec![Gap { start: Position(start), end: Position(start + 1) }],
            filter_id,
            is_truncated: random.random(),
            return_share: random.random::<bool>().then(|| random.random()),
        })),
        4 => RouterItem::Subscribed(filter_id),
        5 => RouterItem::Filter(filter.into()),
        _ => RouterItem::Unreachable,
    }
}

#[test]
fn steps_stay_within_a_constant_of_the_charge_and_the_charge_within_the_budget() {
    const ROUND_COUNT: u32 = 100;
    const ROUND: Duration = Duration::from_millis(10);
    for seed in 0..16 {
        let (mut source, mut random) = (Source::new(), Xoshiro256PlusPlus::seed_from_u64(seed));
        let (destination, router) = (DESTINATIONS[0], [RELAYER, GATEWAY][seed as usize % 2]);
        STEP_COUNT.set(0);
        source.split_ranges(destination);
        for _ in 0..ROUND_COUNT {
            let items = vec![(destination, draw_item(&mut random)); random.random_range(1..20)];
            source.send_items(router, items);
            source.run_for(ROUND);
        }
        let Source { listed_count, visit_count, .. } = source;
        let step_count = STEP_COUNT.get();
        assert!(
            step_count <= STEPS_PER_CHARGE * (listed_count + visit_count),
            "seed {seed}: {step_count} steps for {listed_count} ranges and {visit_count} visits"
        );
        let budget = (MAX_DEBT + ROUND * ROUND_COUNT).div_duration_f64(TIME_PER_VISIT) as usize;
        assert!(visit_count <= 2 * budget, "seed {seed}: {visit_count} visits");
    }
}

#[test]
fn items_that_visit_nothing_cause_no_search_each() {
    let mut source = Source::new();
    source.split_ranges(DESTINATIONS[0]);
    let item = RouterItem::Message(PeerMessage::Committed(Vec::new()));
    let step_count = source.send_items(RELAYER, vec![(DESTINATIONS[0], item); 1_000]);
    assert!(step_count < 200_000, "{step_count} steps");
}

#[test]
fn a_relayer_that_names_many_destinations_pauses_and_uses_up_no_budget_of_a_gateway() {
    let mut source = Source::new();
    DESTINATIONS.into_iter().for_each(|destination| source.split_ranges(destination));
    let item = RouterItem::Message(PeerMessage::Committed(vec![ALL_POSITIONS]));
    let items = DESTINATIONS.repeat(10).into_iter().map(|chain| (chain, item.clone()));
    let step_count = source.send_items(RELAYER, items.collect());
    assert!(step_count < 1_000_000, "{step_count} steps without a pause");

    let (generation, filter_id, is_truncated, return_share) = Default::default();
    let answer = Acknowledgement {
        generation,
        claimed: vec![ALL_POSITIONS],
        filter_id,
        is_truncated,
        return_share,
    };
    let item = RouterItem::Message(PeerMessage::Acknowledgement(answer));
    source.send_items(GATEWAY, DESTINATIONS.map(|chain| (chain, item.clone())).into());
    assert_eq!(source.state.get_progress().unwrap().unacknowledged, []);
}
