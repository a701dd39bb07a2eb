//! Decides when a connection pings, pongs and gives up on a silent peer. It does no IO.

use std::time::Duration;

use tokio::time::Instant;

/// How often a receiver that cannot see pings, because it applies backpressure or is in the middle
/// of a long transfer, reports that it is alive.
const UNSOLICITED_PONG_INTERVAL: Duration = Duration::from_millis(250);
/// The ping timeout is counted in ticks, each scheduled when the previous one fires. A pause of
/// this process then costs the peer one tick at most.
const TICKS_PER_TIMEOUT: u32 = 4;

/// What a connection's task saw when it tried to read.
#[derive(Clone, Copy, Default)]
pub(crate) struct Observation {
    pub has_received_bytes: bool,
    pub has_partial_frame: bool,
    pub is_backpressured: bool,
    /// Whether this side currently depends on the peer being alive.
    pub is_monitoring: bool,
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
}

impl Liveness {
    pub fn new(ping_interval: Duration, ping_timeout: Duration, now: Instant) -> Self {
        Self { ping_interval, ping_timeout, state: State::Idle, last_send_time: now }
    }

    pub fn record_send(&mut self, now: Instant) {
        self.last_send_time = now;
    }

    /// Returns when to call [`Self::update`] again if nothing else happens.
    pub fn get_deadline(&self) -> Option<Instant> {
        match self.state {
            State::Idle => None,
            State::Backpressured { pong_time } => Some(pong_time),
            State::Silent { tick_time, .. } => Some(tick_time),
        }
    }

    pub fn update(&mut self, observation: Observation, now: Instant) -> Option<Action> {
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
            // Only received bytes end this state, so calls that each time out sooner than the
            // ping timeout still detect a dead peer.
            State::Silent { tick_time, tick_count } if !observation.has_received_bytes => {
                (now >= tick_time).then(|| self.count_tick(tick_time, tick_count, now)).flatten()
            }
            _ => {
                self.state = match observation.is_monitoring {
                    true => State::Silent { tick_time: now + self.ping_interval, tick_count: 0 },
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
