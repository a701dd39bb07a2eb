//! [`LeaderPolicy`]: decides when a working leader offers its leadership to a follower, and when a follower
//! accepts. It does no IO. See `journal/replication/leadership-follows-speed.md`.
//!
//! A leader leaves a host that stays clearly slower than a follower's, and returns to a preferred replica
//! whose host is not slower. A move for speed waits for a minute after any other move, except that an idle
//! group's move delays none for late work.

#[cfg(test)]
mod tests;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;

use super::speed::HostReport;
use crate::types::{PerReplica, list_peers};

const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(60);
/// From the third move for speed in a row, each doubles that interval, because moving has not helped.
const MAX_MOVE_INTERVAL_FACTOR: u32 = 4;
/// A follower's host must stay clearly faster for this long. A leader that uses fewer than `MIN_BUSY_CORES`
/// waits for the longer time, so that the busiest leave first, which may suffice.
const BUSY_OBSERVATION_TIME: Duration = Duration::from_millis(1_900);
const QUIET_OBSERVATION_TIME: Duration = Duration::from_millis(2_900);
const MIN_BUSY_CORES: f64 = 0.05;
/// A group that commits less has no late work. It leaves only after the other host has been clearly faster in
/// this many consecutive ticks, so that its next burst does not start on a slow host.
const MIN_ENTRIES_PER_SECOND: f64 = 0.9;
const IDLE_OBSERVATION_TICK_COUNT: u32 = 12;
/// A leader whose pending entry is this old leaves a slower host without any other wait.
const STALL_TIME: Duration = Duration::from_secs(3);
/// A preferred replica must be caught up in this many consecutive ticks, and in up to as many more, at
/// random, so that a returning host does not take over all its groups at once.
const STABLE_TICK_COUNT: u32 = 10;
/// Replaces the above when the preference changes under a leader, whose peers have been running.
const CHANGED_PREFERENCE_TICK_COUNT: u32 = 2;
/// In this many of the last ticks, a preferred replica's host must not have been slower.
const NOT_SLOWER_TICK_COUNT: u32 = 3;
/// Each return to a preferred replica that does not last for this many ticks doubles `STABLE_TICK_COUNT`.
const LASTING_TICK_COUNT: u32 = 60;
const MAX_BACKOFF_FACTOR: u32 = 64;
/// A host may only look fast while it leads nothing. So each move for speed doubles the time until the next
/// return to a preferred replica, unless none has come for this long after that time.
const RETURN_BACKOFF_RESET_TIME: Duration = Duration::from_secs(600);
/// An election this soon after an accepted offer is taken to be its handover.
const OFFER_LIFETIME: Duration = Duration::from_secs(10);
/// One group's offers fill at most the inverse of this of a host's turns, whatever its leader claims.
const TURNS_PER_OFFER: u32 = 8;
/// A follower is named as slow once the other has been clearly faster in this many consecutive ticks.
const SLOW_FOLLOWER_TICK_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum MoveReason {
    Preference,
    Speed,
    Stall,
    /// For speed, without late work. An idle host's measure says little about its speed under load.
    Idle,
}

impl std::fmt::Display for MoveReason {
    /// Describes the successor.
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(if *self == Self::Preference { "preferred" } else { "faster" })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    pub reason: MoveReason,
    /// The leader's.
    pub host: HostReport,
    pub moved_centicores: u16,
}

impl Offer {
    pub fn get_moved_cores(&self) -> f64 {
        f64::from(self.moved_centicores) / 100.0
    }
}

/// What a leader sees in one tick.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Observation {
    /// The recent reports, with this replica's.
    pub hosts: PerReplica<Option<HostReport>>,
    /// Whether each follower that was polled has applied what this replica had a tick earlier.
    pub is_caught_up: PerReplica<bool>,
    pub committed_index: u64,
    pub has_pending_entry: bool,
    /// Of this process. Needed only after a tick that has returned [`Action::Poll`].
    pub cpu_time: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// This replica has begun to lead. `is_slow` is whether the previous leader had named it as slow.
    Elected {
        preferred: Option<u8>,
        is_slow: bool,
        random: u32,
    },
    PreferenceChanged {
        preferred: Option<u8>,
        random: u32,
    },
    Tick(Observation),
    /// This follower lacks a dependency that the leader has.
    SuccessorUnfit(u8),
    HandedOver(MoveReason),
    /// With this replica's own report.
    OfferReceived(Offer, HostReport),
    /// This replica's host has granted the turn of [`Action::Accept`].
    OfferAccepted(MoveReason, Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Ask this follower, in the next tick, whether it has caught up.
    Poll(u8),
    /// Take the host's turn of this length at shedding, make the offer, and hand over if it is accepted.
    Offer { successor: u8, offer: Offer, turn: Duration },
    /// Take the host's turn of this length at accepting, and accept if it is free.
    Accept { turn: Duration },
    /// From now on, tell the followers which of them an election should avoid.
    NameSlowFollower(Option<u8>),
    /// Make this follower, whose host is clearly the faster one, compete for being the eager one.
    FavorFollower(u8),
}

/// Outlasts terms.
pub(crate) struct LeaderPolicy {
    own_index: u8,
    tick_interval: Duration,
    /// The earliest move for speed with late work, without it, and the earliest return to a preferred replica.
    next_move_time: Instant,
    next_idle_move_time: Instant,
    next_return_time: Instant,
    return_delay_factor: u32,
    /// When this replica last handed over to a preferred one, until it leads again.
    returned_at: Option<Instant>,
    stability_factor: u32,
    accepted_offer: Option<(MoveReason, Instant)>,
    next_offer_time: Instant,
    term: Term,
}

/// What a leader has observed since its election.
#[derive(Default)]
struct Term {
    /// The followers that are preferred to this replica, the best first.
    better_replicas: Vec<u8>,
    required_stable_count: u32,
    /// Until this time, one observation of a faster host suffices.
    haste_end_time: Option<Instant>,
    followers: PerReplica<Follower>,
    /// The committed index, and since when an entry after it has been pending.
    pending: Option<(u64, Instant)>,
    cpu_sample: Option<(Duration, Instant)>,
    used_cores: f64,
    slow_follower: Option<u8>,
}

#[derive(Clone, Copy, Default)]
struct Follower {
    /// Since when its host has been clearly faster, and the committed index at that time.
    faster_since: Option<(Instant, u64)>,
    /// Counts of consecutive ticks.
    caught_up_count: u32,
    faster_count: u32,
    not_slower_count: u32,
    behind_other_count: u32,
}

fn count_if(count: &mut u32, condition: bool) {
    *count = if condition { count.saturating_add(1) } else { 0 };
}

impl LeaderPolicy {
    pub fn new(own_index: u8, tick_interval: Duration, now: Instant) -> Self {
        Self {
            own_index,
            tick_interval,
            next_move_time: now,
            next_idle_move_time: now,
            next_return_time: now,
            return_delay_factor: 0,
            returned_at: None,
            stability_factor: 1,
            accepted_offer: None,
            next_offer_time: now,
            term: Term::default(),
        }
    }

    pub fn step(&mut self, event: Event, now: Instant) -> Vec<Action> {
        match event {
            Event::Elected { preferred, is_slow, random } => {
                self.begin_term(is_slow, now);
                // The first poll ends a tick that has begun earlier.
                let count =
                    1 + STABLE_TICK_COUNT * self.stability_factor + random % STABLE_TICK_COUNT;
                let mut actions = self.set_preference(preferred, count);
                actions.push(Action::NameSlowFollower(None));
                if is_slow {
                    actions.extend(list_peers(self.own_index).map(Action::Poll));
                }
                return actions;
            }
            Event::PreferenceChanged { preferred, random } => {
                let count = CHANGED_PREFERENCE_TICK_COUNT + random % CHANGED_PREFERENCE_TICK_COUNT;
                return self.set_preference(preferred, count);
            }
            Event::Tick(observation) => return self.observe(&observation, now),
            Event::SuccessorUnfit(index) => {
                self.term.followers[usize::from(index)] = Follower::default();
            }
            Event::HandedOver(reason) => {
                self.returned_at = (reason == MoveReason::Preference).then_some(now);
                self.record_move(reason, now);
            }
            Event::OfferReceived(offer, own) => {
                return Vec::from_iter(self.answer_offer(&offer, own, now));
            }
            Event::OfferAccepted(reason, turn) => {
                self.accepted_offer = Some((reason, now));
                self.next_offer_time = now + turn * TURNS_PER_OFFER;
            }
        }
        Vec::new()
    }

    fn begin_term(&mut self, is_slow: bool, now: Instant) {
        if let Some((reason, time)) = self.accepted_offer.take()
            && now < time + OFFER_LIFETIME
        {
            self.record_move(reason, now);
        }
        if let Some(time) = self.returned_at.take() {
            let has_lasted = now >= time + self.tick_interval * LASTING_TICK_COUNT;
            self.stability_factor =
                if has_lasted { 1 } else { MAX_BACKOFF_FACTOR.min(2 * self.stability_factor) };
        }
        let haste_end_time = is_slow.then_some(now + QUIET_OBSERVATION_TIME);
        self.term = Term { haste_end_time, ..Term::default() };
    }

    fn record_move(&mut self, reason: MoveReason, now: Instant) {
        self.next_idle_move_time = now + MIN_MOVE_INTERVAL;
        if reason != MoveReason::Preference {
            if now >= self.next_return_time + RETURN_BACKOFF_RESET_TIME {
                self.return_delay_factor = 0;
            }
            self.return_delay_factor = (2 * self.return_delay_factor).clamp(1, MAX_BACKOFF_FACTOR);
            self.next_return_time = now + MIN_MOVE_INTERVAL * self.return_delay_factor;
            let factor = (self.return_delay_factor / 2).clamp(1, MAX_MOVE_INTERVAL_FACTOR);
            self.next_idle_move_time = now + MIN_MOVE_INTERVAL * factor;
        }
        if reason != MoveReason::Idle {
            self.next_move_time = self.next_idle_move_time;
        }
    }

    fn set_preference(&mut self, preferred: Option<u8>, required_stable_count: u32) -> Vec<Action> {
        let term = &mut self.term;
        term.better_replicas =
            list_by_preference(preferred).take_while(|index| *index != self.own_index).collect();
        term.required_stable_count = required_stable_count;
        term.followers.iter_mut().for_each(|follower| follower.caught_up_count = 0);
        term.better_replicas.iter().copied().map(Action::Poll).collect()
    }

    fn answer_offer(&self, offer: &Offer, own: HostReport, now: Instant) -> Option<Action> {
        let cores = offer.get_moved_cores();
        let is_welcome = match offer.reason {
            MoveReason::Preference => !own.is_slower(offer.host, cores),
            MoveReason::Speed => {
                now >= self.next_move_time && own.is_clearly_faster(offer.host, cores)
            }
            MoveReason::Idle => {
                now >= self.next_idle_move_time && own.is_clearly_faster(offer.host, cores)
            }
            MoveReason::Stall => own.is_clearly_faster(offer.host, cores),
        };
        let turn = own.compute_accepting_turn(cores);
        (is_welcome && now >= self.next_offer_time).then_some(Action::Accept { turn })
    }

    fn observe(&mut self, observation: &Observation, now: Instant) -> Vec<Action> {
        let Some(own) = observation.hosts[usize::from(self.own_index)] else { return Vec::new() };
        self.term.record_observation(self.own_index, own, observation, now);
        let mut actions = self.term.compare_followers(self.own_index, &observation.hosts);
        let term = &self.term;
        let may_move =
            now + QUIET_OBSERVATION_TIME >= self.next_move_time || term.pending.is_some();
        let may_return =
            now + self.tick_interval * term.required_stable_count >= self.next_return_time;
        let is_candidate = |index: &u8| {
            may_move && term.followers[usize::from(*index)].faster_since.is_some()
                || may_return && term.better_replicas.contains(index)
        };
        actions.extend(list_peers(self.own_index).filter(is_candidate).map(Action::Poll));
        let choice = self.choose_faster_follower(observation, now).or_else(|| {
            let successor =
                self.choose_preferred_follower().filter(|_| now >= self.next_return_time);
            Some((successor?, MoveReason::Preference))
        });
        actions.extend(choice.map(|(successor, reason)| {
            let moved_centicores = (term.used_cores * 100.0) as u16;
            let shed_cores = if reason == MoveReason::Preference { 0.0 } else { term.used_cores };
            let (offer, turn) = (
                Offer { reason, host: own, moved_centicores },
                own.compute_shedding_turn(shed_cores),
            );
            Action::Offer { successor, offer, turn }
        }));
        actions
    }

    /// Of two, it takes the next in order unless that is the slow one, so that a host's groups spread.
    fn choose_faster_follower(
        &self,
        observation: &Observation,
        now: Instant,
    ) -> Option<(u8, MoveReason)> {
        let term = &self.term;
        let is_stalled = term.pending.is_some_and(|(_, time)| now >= time + STALL_TIME);
        let has_haste = term.haste_end_time.is_some_and(|time| now < time);
        let min_duration = match term.used_cores >= MIN_BUSY_CORES {
            true => BUSY_OBSERVATION_TIME,
            false => QUIET_OBSERVATION_TIME,
        };
        let find_reason = |index: u8| {
            let follower = term.followers[usize::from(index)];
            let (time, committed_index) =
                follower.faster_since.filter(|_| follower.caught_up_count > 0)?;
            let entry_count = observation.committed_index.saturating_sub(committed_index);
            let has_late_work = now >= time + min_duration
                && entry_count as f64 >= MIN_ENTRIES_PER_SECOND * min_duration.as_secs_f64()
                && entry_count as f64 >= MIN_ENTRIES_PER_SECOND * (now - time).as_secs_f64();
            let is_lasting = follower.faster_count >= IDLE_OBSERVATION_TICK_COUNT;
            if is_stalled {
                Some(MoveReason::Stall)
            } else if now >= self.next_move_time && (has_haste || has_late_work) {
                Some(MoveReason::Speed)
            } else {
                (now >= self.next_idle_move_time && is_lasting).then_some(MoveReason::Idle)
            }
        };
        let candidates =
            list_peers(self.own_index).filter_map(|index| Some((index, find_reason(index)?)));
        candidates.min_by_key(|(index, _)| term.slow_follower == Some(*index))
    }

    /// A worse replica does not get the leadership while a better one is becoming stable.
    fn choose_preferred_follower(&self) -> Option<u8> {
        let term = &self.term;
        let get_follower = |index: &u8| term.followers[usize::from(*index)];
        let is_usable = |index: &u8| {
            get_follower(index).caught_up_count > 0 && get_follower(index).not_slower_count > 0
        };
        term.better_replicas.iter().copied().find(is_usable).filter(|index| {
            let follower = get_follower(index);
            follower.caught_up_count >= term.required_stable_count
                && follower.not_slower_count
                    >= NOT_SLOWER_TICK_COUNT.min(term.required_stable_count)
        })
    }
}

impl Term {
    fn record_observation(
        &mut self,
        own_index: u8,
        own: HostReport,
        observation: &Observation,
        now: Instant,
    ) {
        let Observation { committed_index, has_pending_entry, cpu_time, .. } = *observation;
        self.pending.take_if(|(index, _)| !has_pending_entry || *index != committed_index);
        if has_pending_entry {
            self.pending.get_or_insert((committed_index, now));
        }
        let previous_sample = std::mem::replace(&mut self.cpu_sample, cpu_time.zip(Some(now)));
        self.used_cores = match previous_sample.zip(cpu_time) {
            Some(((start, time), end)) if now > time => {
                end.saturating_sub(start).div_duration_f64(now - time)
            }
            _ => 0.0,
        };
        for index in list_peers(own_index).map(usize::from) {
            let (follower, host) = (&mut self.followers[index], observation.hosts[index]);
            count_if(&mut follower.caught_up_count, observation.is_caught_up[index]);
            let is_not_slower = host.is_some_and(|host| !host.is_slower(own, self.used_cores));
            count_if(&mut follower.not_slower_count, is_not_slower);
            let is_faster = host.is_some_and(|host| host.is_clearly_faster(own, self.used_cores));
            count_if(&mut follower.faster_count, is_faster);
            if !is_faster {
                follower.faster_since = None;
                continue;
            }
            // An idle time does not count against a later burst.
            follower.faster_since.take_if(|(time, first_index)| {
                let entry_count = committed_index.saturating_sub(*first_index) as f64;
                now >= *time + QUIET_OBSERVATION_TIME
                    && entry_count < MIN_ENTRIES_PER_SECOND * (now - *time).as_secs_f64()
            });
            follower.faster_since.get_or_insert((now, committed_index));
        }
    }

    fn compare_followers(
        &mut self,
        own_index: u8,
        hosts: &PerReplica<Option<HostReport>>,
    ) -> Vec<Action> {
        let (mut actions, previous) = (Vec::new(), self.slow_follower);
        for index in list_peers(own_index) {
            let other = list_peers(own_index).find(|other| *other != index);
            let other = other.expect("a group has two followers");
            let hosts = hosts[usize::from(index)].zip(hosts[usize::from(other)]);
            let is_behind = hosts.is_some_and(|(host, other)| other.is_clearly_faster(host, 0.0));
            let count = &mut self.followers[usize::from(index)].behind_other_count;
            count_if(count, is_behind);
            actions.extend(is_behind.then_some(Action::FavorFollower(other)));
            if *count >= SLOW_FOLLOWER_TICK_COUNT {
                self.slow_follower = Some(index);
            } else if !hosts.is_some_and(|(host, other)| host.is_slower(other, 0.0)) {
                self.slow_follower.take_if(|slow| *slow == index);
            }
        }
        if self.slow_follower != previous {
            actions.push(Action::NameSlowFollower(self.slow_follower));
        }
        actions
    }
}

/// Returns the replica indexes, the best leader first. It is empty without a preference.
pub(super) fn list_by_preference(preferred: Option<u8>) -> impl Iterator<Item = u8> {
    preferred.into_iter().flat_map(|index| [index].into_iter().chain(list_peers(index)))
}
