//! Decides when a connection pings, pongs and gives up on a silent peer. It does no IO.

use std::time::Duration;

use tokio::time::Instant;

/// How often a receiver that cannot see pings, because it applies backpressure or is in the middle
/// of a long transfer, reports that it is alive.
const UNSOLICITED_PONG_INTERVAL: Duration = Duration::from_millis(250);
/// The ping timeout is counted in ticks, each scheduled when the previous one fires. A pause of
/// this process then costs the peer one tick at most.
const TICKS_PER_TIMEOUT: u32 = 4;
/// A peer is suspected once a ping is unanswered for this long plus twice its last response time.
const MIN_SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);
/// A busy connection is rarely pinged, so one late response would otherwise count for hours.
const RESPONSE_TIME_LIFETIME: Duration = Duration::from_secs(10);
/// An unmonitored peer may have been silent for long. After this time without its bytes, the first ping
/// interval is divided by [`IDLE_INTERVAL_DIVISOR`].
const MIN_IDLE_TIME: Duration = Duration::from_secs(1);
const IDLE_INTERVAL_DIVISOR: u32 = 6;

/// What a connection's task saw when it tried to read.
#[derive(Clone, Copy, Default)]
pub(crate) struct Observation {
    pub has_received_bytes: bool,
    pub has_partial_frame: bool,
    pub is_backpressured: bool,
    /// Whether this side currently depends on the peer being alive.
    pub is_monitoring: bool,
    /// Replaces the connection's ping interval.
    pub ping_interval: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Ping,
    Pong,
    Close,
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    Backpressured { pong_time: Instant },
    Silent { tick_time: Instant, tick_count: u32 },
}

pub(crate) struct Liveness {
    ping_interval: Duration,
    pub ping_timeout: Duration,
    state: State,
    last_send_time: Instant,
    last_receive_time: Instant,
    /// Of the ping after which no bytes have arrived.
    ping_time: Option<Instant>,
    last_response_time: Duration,
    last_response_expiry: Instant,
    /// Whether the answer to a ping is overdue. The connection stays open until `ping_timeout`.
    pub is_suspected: bool,
}

impl Liveness {
    pub fn new(ping_interval: Duration, ping_timeout: Duration, now: Instant) -> Self {
        Self {
            ping_interval,
            ping_timeout,
            state: State::Idle,
            last_send_time: now,
            last_receive_time: now,
            ping_time: None,
            last_response_time: Duration::ZERO,
            last_response_expiry: now,
            is_suspected: false,
        }
    }

    pub fn record_send(&mut self, now: Instant) {
        self.last_send_time = now;
    }

    /// Returns when to call [`Self::update`] again if nothing else happens.
    pub fn get_deadline(&self) -> Option<Instant> {
        match self.state {
            State::Idle => None,
            State::Backpressured { pong_time } => Some(pong_time),
            State::Silent { tick_time, .. } => {
                let suspicion_time = self.get_suspicion_time().filter(|_| !self.is_suspected);
                Some(suspicion_time.map_or(tick_time, |time| time.min(tick_time)))
            }
        }
    }

    fn get_suspicion_time(&self) -> Option<Instant> {
        Some(self.ping_time? + MIN_SUSPICION_TIMEOUT + 2 * self.last_response_time)
    }

    pub fn update(&mut self, observation: Observation, now: Instant) -> Option<Action> {
        if (observation.has_received_bytes || observation.is_backpressured)
            && let Some(ping_time) = self.ping_time.take()
        {
            self.last_response_time = now - ping_time;
            self.last_response_expiry = now + RESPONSE_TIME_LIFETIME;
        }
        if observation.has_received_bytes {
            self.last_receive_time = now;
        }
        let action = self.choose_action(observation, now);
        if action == Some(Action::Ping) {
            self.ping_time = Some(now);
            if now >= self.last_response_expiry {
                self.last_response_time = Duration::ZERO;
            }
        }
        self.is_suspected = self.get_suspicion_time().is_some_and(|time| now >= time);
        action
    }

    fn choose_action(&mut self, observation: Observation, now: Instant) -> Option<Action> {
        let mut ping_interval = observation.ping_interval.unwrap_or(self.ping_interval);
        if matches!(self.state, State::Idle) && now >= self.last_receive_time + MIN_IDLE_TIME {
            ping_interval /= IDLE_INTERVAL_DIVISOR;
        }
        let ping_time = now + ping_interval;
        let is_pong_due = now >= self.last_send_time + UNSOLICITED_PONG_INTERVAL;
        match self.state {
            State::Backpressured { pong_time }
                if observation.is_backpressured && now < pong_time =>
            {
                None
            }
            // A side that does not read cannot judge its peer.
            _ if observation.is_backpressured => {
                let start_time = if is_pong_due { now } else { self.last_send_time };
                self.state =
                    State::Backpressured { pong_time: start_time + UNSOLICITED_PONG_INTERVAL };
                is_pong_due.then_some(Action::Pong)
            }
            // A new call shortens the interval of a connection that had only long polls.
            State::Silent { tick_time, tick_count: 0 }
                if !observation.has_received_bytes && ping_time < tick_time =>
            {
                self.state = State::Silent { tick_time: ping_time, tick_count: 0 };
                None
            }
            // Only received bytes end this state, so calls that each time out sooner than the
            // ping timeout still detect a dead peer.
            State::Silent { tick_time, tick_count } if !observation.has_received_bytes => {
                (now >= tick_time).then(|| self.count_tick(tick_time, tick_count, now)).flatten()
            }
            _ => {
                self.state = match observation.is_monitoring {
                    true => State::Silent { tick_time: ping_time, tick_count: 0 },
                    false => State::Idle,
                };
                let is_mid_transfer =
                    observation.has_received_bytes && observation.has_partial_frame;
                (is_mid_transfer && is_pong_due).then_some(Action::Pong)
            }
        }
    }

    fn count_tick(&mut self, tick_time: Instant, tick_count: u32, now: Instant) -> Option<Action> {
        let tick_interval = self.ping_timeout / TICKS_PER_TIMEOUT;
        self.state = State::Silent { tick_time: now + tick_interval, tick_count: tick_count + 1 };
        // After a pause, the timer can fire before the socket's readiness is reported.
        let was_paused = now > tick_time + tick_interval;
        match tick_count {
            0 => Some(Action::Ping),
            TICKS_PER_TIMEOUT if was_paused => None,
            TICKS_PER_TIMEOUT.. => Some(Action::Close),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE: Observation = Observation {
        has_received_bytes: false,
        has_partial_frame: false,
        is_backpressured: false,
        is_monitoring: false,
        ping_interval: None,
    };
    const WAITING: Observation = Observation { is_monitoring: true, ..IDLE };

    fn start_liveness(observation: Observation) -> (Liveness, Instant) {
        let start = Instant::now();
        let mut liveness = Liveness::new(Duration::from_millis(300), Duration::from_secs(1), start);
        assert_eq!(liveness.update(observation, start), None);
        (liveness, start)
    }

    /// Fires `timer_count` timers on time, and returns each action with its time in milliseconds.
    fn fire_timers(
        (liveness, start): &mut (Liveness, Instant),
        observation: Observation,
        timer_count: usize,
    ) -> Vec<(u128, Action)> {
        let actions = (0..timer_count).filter_map(|_| {
            let now = liveness.get_deadline().unwrap();
            Some(((now - *start).as_millis(), liveness.update(observation, now)?))
        });
        actions.collect()
    }

    #[test]
    fn answered_call_leaves_no_timer() {
        let (mut liveness, start) = start_liveness(WAITING);
        liveness.update(Observation { has_received_bytes: true, ..IDLE }, start);
        assert_eq!(liveness.get_deadline(), None);
    }

    #[test]
    fn silent_peer_is_pinged_then_closed_even_if_the_call_was_dropped() {
        for observation in [WAITING, IDLE] {
            let actions = fire_timers(&mut start_liveness(WAITING), observation, 6);
            assert_eq!(actions, [(300, Action::Ping), (1300, Action::Close)]);
        }
    }

    #[test]
    fn peer_is_suspected_until_it_answers_and_then_gets_more_time() {
        let mut state = start_liveness(WAITING);
        fire_timers(&mut state, WAITING, 1);
        assert!(!state.0.is_suspected);
        fire_timers(&mut state, WAITING, 1);
        assert!(state.0.is_suspected);
        let answer = Observation { has_received_bytes: true, ..WAITING };
        state.0.update(answer, state.1 + Duration::from_millis(450));
        assert!(!state.0.is_suspected);
        assert_eq!(fire_timers(&mut state, WAITING, 1), [(750, Action::Ping)]);
        assert_eq!(state.0.get_suspicion_time(), Some(state.1 + Duration::from_millis(1_150)));

        state.0.update(answer, state.1 + Duration::from_millis(1_000));
        let later = state.1 + Duration::from_secs(1) + RESPONSE_TIME_LIFETIME;
        state.0.update(answer, later);
        fire_timers(&mut state, WAITING, 1);
        assert_eq!(state.0.get_suspicion_time(), Some(later + Duration::from_millis(400)));
    }

    #[test]
    fn new_call_shortens_the_ping_interval_of_a_long_poll() {
        let long_poll = Observation { ping_interval: Some(Duration::from_secs(2)), ..WAITING };
        let mut state = start_liveness(long_poll);
        state.0.update(WAITING, state.1 + Duration::from_millis(500));
        assert_eq!(fire_timers(&mut state, WAITING, 1), [(800, Action::Ping)]);
    }

    #[test]
    fn only_the_first_call_after_an_idle_time_pings_early() {
        let mut state = start_liveness(IDLE);
        state.0.update(WAITING, state.1 + MIN_IDLE_TIME);
        assert_eq!(fire_timers(&mut state, WAITING, 1), [(1_050, Action::Ping)]);
        let answer = Observation { has_received_bytes: true, ..IDLE };
        state.0.update(answer, state.1 + Duration::from_millis(1_060));
        state.0.update(WAITING, state.1 + Duration::from_millis(2_000));
        assert_eq!(fire_timers(&mut state, WAITING, 1), [(2_300, Action::Ping)]);
    }

    #[test]
    fn own_pause_at_any_tick_does_not_close_the_connection() {
        for timer_count in 0..6 {
            let mut state = start_liveness(WAITING);
            fire_timers(&mut state, WAITING, timer_count);
            let resume_time = state.1 + Duration::from_secs(60);
            assert_ne!(state.0.update(WAITING, resume_time), Some(Action::Close));
        }
    }

    #[test]
    fn backpressured_side_reports_and_never_closes() {
        let observation = Observation { is_backpressured: true, ..WAITING };
        let actions = fire_timers(&mut start_liveness(observation), observation, 20);
        let expected: Vec<_> = (1..=20).map(|index| (250 * index, Action::Pong)).collect();
        assert_eq!(actions, expected);
    }

    #[test]
    fn receiver_of_a_long_transfer_reports_progress() {
        let (mut liveness, start) = start_liveness(IDLE);
        let partial = Observation { has_received_bytes: true, has_partial_frame: true, ..IDLE };
        assert_eq!(liveness.update(partial, start + UNSOLICITED_PONG_INTERVAL / 2), None);
        assert_eq!(liveness.update(partial, start + UNSOLICITED_PONG_INTERVAL), Some(Action::Pong));
    }
}
