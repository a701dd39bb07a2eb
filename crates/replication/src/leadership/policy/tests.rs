//! Runs the policies of many groups on a model of hosts, whose delay follows the leaders' load.

use buttonwood_runtime::{HostLoad, HostPage, HostTurn};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const HOST_COUNT: usize = 6;
const GROUP_COUNT: usize = 60;
const CORES: f64 = 8.0;

struct Group {
    hosts: PerReplica<usize>,
    policies: PerReplica<LeaderPolicy>,
    leader: u8,
    cores: f64,
    entries_per_second: u64,
    is_stalled: bool,
    committed_index: u64,
    cpu_time: Duration,
    polled: Vec<u8>,
    slow_follower: Option<u8>,
    /// Replaces a replica's reports.
    lies: PerReplica<Option<HostReport>>,
    moves: Vec<(u32, MoveReason)>,
}

struct Network {
    groups: Vec<Group>,
    /// The cores that other programs take on each host.
    foreign_cores: [f64; HOST_COUNT],
    /// When each host's turns at shedding and accepting end.
    turn_end_times: [[Duration; 2]; HOST_COUNT],
    start: Instant,
    second: u32,
}

impl Network {
    /// Each host leads ten groups with `leader_cores` in all, and replica 0 is preferred.
    fn new(leader_cores: f64) -> Self {
        let start = Instant::now();
        let groups = (0..GROUP_COUNT).map(|number| Group {
            hosts: [0, 1 + number / HOST_COUNT % 2, 3 + number / HOST_COUNT % 3]
                .map(|offset| (number + offset) % HOST_COUNT),
            policies: [0, 1, 2].map(|index| LeaderPolicy::new(index, SECOND, start)),
            leader: 0,
            cores: leader_cores / 10.0,
            entries_per_second: 20,
            is_stalled: false,
            committed_index: 0,
            cpu_time: Duration::ZERO,
            polled: Vec::new(),
            slow_follower: None,
            lies: [None; 3],
            moves: Vec::new(),
        });
        let (foreign_cores, turn_end_times) = Default::default();
        let mut network =
            Self { groups: groups.collect(), foreign_cores, turn_end_times, start, second: 0 };
        (0..GROUP_COUNT).for_each(|number| network.elect(number, 0, false));
        network
    }

    fn step(&mut self, number: usize, index: u8, event: Event) -> Vec<Action> {
        let now = self.start + self.second * SECOND;
        self.groups[number].policies[usize::from(index)].step(event, now)
    }

    fn elect(&mut self, number: usize, leader: u8, is_slow: bool) {
        self.groups[number].leader = leader;
        let event = Event::Elected { preferred: Some(0), is_slow, random: number as u32 };
        let actions = self.step(number, leader, event);
        self.perform_actions(number, actions, &[HostReport::default(); 3]);
    }

    fn measure_host(&self, host: usize) -> HostReport {
        let led = self.groups.iter().filter(|group| group.hosts[usize::from(group.leader)] == host);
        let demand = self.foreign_cores[host] + led.map(|group| group.cores).sum::<f64>();
        let delay_ms = 0.1 + 0.5 * (demand / CORES).powi(4).min(1.0) + (demand - CORES).max(0.0);
        super::super::speed::tests::build_report(delay_ms, (CORES - demand).max(0.0) as f32)
    }

    /// A turn may start within the next second.
    fn take_turn(&mut self, host: usize, kind: usize, duration: Duration) -> bool {
        let (end_time, now) = (&mut self.turn_end_times[host][kind], self.second * SECOND);
        let is_free = *end_time < now + SECOND;
        if is_free {
            *end_time = (*end_time).max(now) + duration;
        }
        is_free
    }

    fn perform_actions(&mut self, number: usize, actions: Vec<Action>, hosts: &[HostReport; 3]) {
        self.groups[number].polled.clear();
        for action in actions {
            match action {
                Action::Poll(index) => self.groups[number].polled.push(index),
                Action::NameSlowFollower(index) => self.groups[number].slow_follower = index,
                Action::Offer { successor, offer, turn } => {
                    self.make_offer(number, successor, offer, turn, hosts[usize::from(successor)]);
                }
                Action::FavorFollower(_) | Action::Accept { .. } => {}
            }
        }
    }

    fn make_offer(
        &mut self,
        number: usize,
        index: u8,
        offer: Offer,
        turn: Duration,
        host: HostReport,
    ) {
        let Group { hosts, leader, .. } = self.groups[number];
        if self.take_turn(hosts[usize::from(leader)], 0, turn)
            && let [Action::Accept { turn }] =
                self.step(number, index, Event::OfferReceived(offer, host))[..]
            && self.take_turn(hosts[usize::from(index)], 1, turn)
        {
            self.step(number, index, Event::OfferAccepted(offer.reason, turn));
            self.step(number, leader, Event::HandedOver(offer.reason));
            self.groups[number].moves.push((self.second, offer.reason));
            self.elect(number, index, false);
        }
    }

    /// The hosts are measured only once a second, so all groups act on the same stale reports.
    fn run_for(&mut self, second_count: u32) {
        for _ in 0..second_count {
            self.second += 1;
            let reports: [_; HOST_COUNT] = std::array::from_fn(|host| self.measure_host(host));
            for number in 0..GROUP_COUNT {
                let group = &mut self.groups[number];
                group.committed_index += group.entries_per_second * u64::from(!group.is_stalled);
                group.cpu_time += SECOND.mul_f64(group.cores);
                let hosts = [0, 1, 2].map(|at| group.lies[at].unwrap_or(reports[group.hosts[at]]));
                let observation = Observation {
                    hosts: hosts.map(Some),
                    is_caught_up: [0, 1, 2].map(|index| group.polled.contains(&index)),
                    committed_index: group.committed_index,
                    has_pending_entry: group.is_stalled,
                    cpu_time: (!group.polled.is_empty()).then_some(group.cpu_time),
                };
                let leader = group.leader;
                let actions = self.step(number, leader, Event::Tick(observation));
                self.perform_actions(number, actions, &hosts);
            }
        }
    }

    fn count_leaders(&self, host: usize) -> usize {
        self.groups.iter().filter(|group| group.hosts[usize::from(group.leader)] == host).count()
    }

    fn list_move_times(&self) -> Vec<u32> {
        let mut times = Vec::from_iter(self.groups.iter().flat_map(|it| &it.moves).map(|it| it.0));
        times.sort_unstable();
        times
    }

    #[track_caller]
    fn assert_each_group_moves_at_most_once_a_minute(&self) {
        for Group { moves, .. } in &self.groups {
            assert!(moves.windows(2).all(|pair| pair[1].0 >= pair[0].0 + 60), "{moves:?}");
        }
    }
}

#[test]
fn leaders_leave_a_slow_host_within_10_s_and_return_once_it_is_fast() {
    let mut network = Network::new(4.0);
    network.foreign_cores[0] = 16.0;
    network.run_for(10);
    assert_eq!(network.count_leaders(0), 0);
    assert!((1..HOST_COUNT).all(|host| network.count_leaders(host) <= 15));
    network.run_for(600);
    assert_eq!(network.list_move_times().len(), 10);
    network.foreign_cores[0] = 0.0;
    network.run_for(30);
    assert_eq!((network.count_leaders(0), network.list_move_times().len()), (10, 20));
}

#[test]
fn nothing_moves_between_equally_busy_hosts() {
    for leader_cores in [0.1, 7.0, 12.0, 60.0] {
        let mut network = Network::new(leader_cores);
        for second in 0..600 {
            // Each host's load varies by a tenth.
            let vary = |host: usize| leader_cores * ((second * 7 + host * 5) % 11) as f64 / 100.0;
            network.foreign_cores = std::array::from_fn(vary);
            network.run_for(1);
        }
        assert_eq!(network.list_move_times(), [0_u32; 0], "leader_cores={leader_cores}");
    }
}

#[test]
fn host_that_is_slow_only_under_its_own_leaders_sheds_some_and_comes_to_rest() {
    let mut network = Network::new(5.0);
    network.foreign_cores[0] = 6.0;
    network.run_for(7_200);
    assert!((1..10).contains(&network.count_leaders(0)));
    let times = network.list_move_times();
    assert!(times.len() <= 20 && times.last() < Some(&600), "{times:?}");
}

#[test]
fn group_that_would_overload_any_host_stays() {
    let mut network = Network::new(0.0);
    (network.groups[0].cores, network.foreign_cores) = (6.0, [6.0; HOST_COUNT]);
    network.run_for(600);
    assert_eq!(network.groups[0].moves, []);
}

#[test]
fn alternating_speeds_move_a_group_at_most_once_a_minute() {
    for period_s in [1, 2, 5, 13, 45, 70] {
        let mut network = Network::new(4.0);
        for phase in 0..(1_200 / period_s) as usize {
            network.foreign_cores =
                std::array::from_fn(|host| if (host + phase) % 2 == 0 { 16.0 } else { 0.0 });
            network.run_for(period_s);
        }
        network.assert_each_group_moves_at_most_once_a_minute();
        assert_eq!(network.list_move_times().is_empty(), period_s <= 2, "period_s={period_s}");
    }
}

#[test]
fn replica_that_lies_moves_only_its_own_group_and_at_most_once_a_minute() {
    let mut network = Network::new(4.0);
    let stalled_disk = HostReport::new(HostLoad::default(), 12.0, 60 * SECOND);
    for _ in 0..300 {
        let group = &mut network.groups[0];
        group.lies = [Some(HostReport::default()); 3];
        group.lies[usize::from(group.leader)] = Some(stalled_disk);
        network.run_for(4);
    }
    network.assert_each_group_moves_at_most_once_a_minute();
    assert!(network.groups[0].moves.len() > 4);
    assert!(network.groups[1..].iter().all(|group| group.moves.is_empty()));
}

#[test]
fn leader_that_floods_offers_fills_few_of_a_hosts_turns() {
    let (start, page) = (Instant::now(), HostPage::create_private());
    let mut policy = LeaderPolicy::new(1, SECOND, start);
    let host = HostReport::new(HostLoad::default(), 12.0, 60 * SECOND);
    let offer = Offer { reason: MoveReason::Stall, host, moved_centicores: u16::MAX };
    for now in (0..6_400).map(|tick| start + SECOND * tick / 10) {
        if let [Action::Accept { turn }] =
            policy.step(Event::OfferReceived(offer, HostReport::default()), now)[..]
        {
            page.reserve_turn(HostTurn::AcceptLeadership, turn, Duration::MAX);
            policy.step(Event::OfferAccepted(offer.reason, turn), now);
        }
    }
    let filled = page.reserve_turn(HostTurn::AcceptLeadership, Duration::ZERO, Duration::MAX);
    assert_eq!(filled, Some(80 * SECOND));
}

#[test]
fn idle_group_leaves_only_a_host_that_stays_slow() {
    let mut network = Network::new(0.1);
    network.groups[0].entries_per_second = 0;
    for foreign_cores in [16.0, 0.0].repeat(20) {
        network.foreign_cores[0] = foreign_cores;
        network.run_for(10);
    }
    assert_eq!(network.groups[0].moves, []);
    network.foreign_cores[0] = 16.0;
    network.run_for(13);
    assert_eq!(network.groups[0].moves.len(), 1);
}

#[test]
fn idle_group_leaves_a_slow_host_sooner_once_it_has_work() {
    let mut network = Network::new(0.1);
    network.groups[0].entries_per_second = 0;
    network.foreign_cores[0] = 16.0;
    network.run_for(6);
    assert_eq!((network.count_leaders(0), network.groups[0].leader), (1, 0));
    network.groups[0].entries_per_second = 20;
    network.run_for(4);
    assert_eq!(network.count_leaders(0), 0);
}

#[test]
fn idle_move_delays_another_idle_move_but_none_for_late_work() {
    let mut network = Network::new(0.1);
    network.groups[0].entries_per_second = 0;
    network.foreign_cores[0] = 16.0;
    network.run_for(14);
    let group = &network.groups[0];
    let new_host = group.hosts[usize::from(group.leader)];
    (network.foreign_cores[0], network.foreign_cores[new_host]) = (0.0, 16.0);
    network.run_for(20);
    assert!(matches!(network.groups[0].moves[..], [(_, MoveReason::Idle)]));
    network.groups[0].entries_per_second = 20;
    network.run_for(6);
    assert!(matches!(network.groups[0].moves[..], [(_, MoveReason::Idle), (_, MoveReason::Speed)]));
}

#[test]
fn stalled_leader_moves_after_3_s_even_after_a_move_but_only_to_a_clearly_faster_host() {
    let mut network = Network::new(1.0);
    network.groups[0].is_stalled = true;
    network.run_for(20);
    assert_eq!(network.groups[0].moves, []);
    network.groups[0].is_stalled = false;
    network.foreign_cores[0] = 16.0;
    network.run_for(10);
    let group = &mut network.groups[0];
    group.is_stalled = true;
    network.foreign_cores[group.hosts[usize::from(group.leader)]] = 16.0;
    network.run_for(4);
    assert!(matches!(
        network.groups[0].moves[..],
        [(_, MoveReason::Speed), (34, MoveReason::Stall)]
    ));
}

#[test]
fn slow_follower_is_named_and_hands_over_at_once_if_it_wins_an_election() {
    let mut network = Network::new(1.0);
    let slow_host = network.groups[0].hosts[1];
    network.foreign_cores[slow_host] = 16.0;
    network.run_for(2);
    assert_eq!(network.groups[0].slow_follower, Some(1));
    network.elect(0, 1, true);
    network.run_for(1);
    assert_eq!(network.groups[0].moves, [(3, MoveReason::Speed)]);
    network.run_for(2);
    assert_eq!(network.groups[0].slow_follower, Some(1));
    network.foreign_cores[slow_host] = 0.0;
    network.run_for(1);
    assert_eq!(network.groups[0].slow_follower, None);
}

#[test]
fn changed_preference_is_followed_only_to_a_host_that_is_not_slower() {
    let mut network = Network::new(1.0);
    let slow_host = network.groups[0].hosts[2];
    network.foreign_cores[slow_host] = 16.0;
    let actions = network.step(0, 0, Event::PreferenceChanged { preferred: Some(2), random: 0 });
    network.perform_actions(0, actions, &[HostReport::default(); 3]);
    network.run_for(100);
    assert_eq!(network.groups[0].leader, 0);
    network.foreign_cores[slow_host] = 0.0;
    network.run_for(2);
    assert_eq!(network.groups[0].leader, 2);
}
