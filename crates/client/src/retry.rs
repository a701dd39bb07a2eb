//! Runs a call as a series of attempts, with timeouts, backoff and a deadline.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::limits::MAX_TIMEOUT_MS;
use buttonwood_messages::chain::CALL_TIMEOUT;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use tokio::time::{Instant, sleep, timeout};

use crate::failure::Failure;
use crate::routes::Routes;
use crate::server::Server;

/// An attempt at a download may take this many times the deadline.
const DOWNLOAD_TIMEOUT_FACTOR: u32 = 10;
const CALL_AGE_PER_BACKOFF: u32 = 10;

#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    /// After this time a call fails with its last retriable error. Zero allows one attempt.
    pub deadline: Duration,
    pub initial_backoff: Duration,
    pub max_backoff: Duration,
    pub attempt_timeout: Duration,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self {
            deadline: Duration::from_secs(60),
            initial_backoff: Duration::from_millis(10),
            max_backoff: Duration::from_secs(4),
            attempt_timeout: CALL_TIMEOUT + Duration::from_secs(5),
        }
    }
}

impl RetryPolicy {
    /// Except after `OVERLOADED`, the backoff exceeds this only as a share of the call's age. So a failover
    /// is noticed within this time, and a long outage within a tenth of its length.
    pub const FAILOVER_BACKOFF: Duration = Duration::from_millis(250);

    /// One attempt, to one of the client's own URLs. Its error is returned unchanged.
    pub fn none() -> Self {
        Self::from_deadline(Duration::ZERO)
    }

    pub fn from_deadline(deadline: Duration) -> Self {
        Self { deadline, ..Self::default() }
    }

    /// Returns how long to wait after `error`, with jitter. It is at least the server's hint. The call
    /// started `call_age` ago, and has been retried `retry_count` times.
    pub fn compute_backoff(
        &self,
        error: &ApiError,
        retry_count: u32,
        call_age: Duration,
    ) -> Duration {
        let limit = match error.code {
            ErrorCode::Overloaded => self.max_backoff,
            _ => self.max_backoff.min(Self::FAILOVER_BACKOFF.max(call_age / CALL_AGE_PER_BACKOFF)),
        };
        let backoff = self.initial_backoff.saturating_mul(2u32.saturating_pow(retry_count));
        let jitter = rand::random_range(0.5..1.0);
        backoff.min(limit).mul_f64(jitter).max(error.get_retry_delay().mul_f64(0.5 + jitter))
    }

    fn allows_retries(&self) -> bool {
        !self.deadline.is_zero()
    }

    /// `remaining_time` is what is left of the deadline.
    pub(crate) fn get_attempt_timeout(&self, remaining_time: Duration) -> Duration {
        match self.allows_retries() {
            true => self.attempt_timeout.min(remaining_time),
            false => self.attempt_timeout,
        }
    }
}

/// What the attempts of one call tell their server about its deadline.
#[derive(Clone, Copy)]
pub(crate) struct CallLimits {
    policy: RetryPolicy,
    started_at: Instant,
}

/// A server takes no longer timeout, and a policy's may overflow.
pub(crate) fn add_timeout(start: Instant, timeout: Duration) -> Instant {
    start + timeout.min(Duration::from_millis(MAX_TIMEOUT_MS.into()))
}

/// Returns the `timeout_ms` of a request that is sent now.
pub(crate) fn compute_timeout_ms(deadline: Instant) -> u32 {
    deadline.saturating_duration_since(Instant::now()).as_millis() as u32
}

impl CallLimits {
    fn get_attempt_timeout(self) -> Duration {
        let remaining_time = self.policy.deadline.saturating_sub(self.started_at.elapsed());
        self.policy.get_attempt_timeout(remaining_time)
    }

    /// Returns when an attempt that starts now is given up.
    pub fn compute_attempt_deadline(self) -> Instant {
        add_timeout(Instant::now(), self.get_attempt_timeout())
    }

    /// For an attempt that waits at the server: it leaves time for the answer.
    pub fn compute_submission_deadline(self) -> Instant {
        add_timeout(Instant::now(), CALL_TIMEOUT.min(self.get_attempt_timeout() / 4 * 3))
    }

    /// The same for an attempt that only waits. Without retries, it only looks.
    pub fn compute_wait_deadline(self) -> Instant {
        match self.policy.allows_retries() {
            true => self.compute_submission_deadline(),
            false => Instant::now(),
        }
    }
}

/// What an observer sees of each failed attempt, retriable or final.
#[derive(Debug)]
pub struct FailedAttempt<'a> {
    pub url: &'a str,
    pub chain: Option<ChainId>,
    pub started_at: std::time::Instant,
    pub error: &'a ApiError,
}

pub(crate) type Observer = Arc<dyn Fn(&FailedAttempt) + Send + Sync>;

#[derive(Clone)]
pub(crate) struct Caller {
    pub routes: Arc<Routes>,
    pub policy: RetryPolicy,
    pub observer: Option<Observer>,
}

pub(crate) fn report_timeout(server: &Server, limit: Duration) -> Failure {
    let message = format!("{} did not answer within {limit:.1?}", server.url);
    Failure::new(ErrorCode::Unavailable, message)
}

impl Caller {
    pub fn select_server(&self, chain: Option<ChainId>) -> Arc<Server> {
        self.routes.select_server(chain, self.policy.allows_retries())
    }

    pub fn observe_failure(
        &self,
        chain: Option<ChainId>,
        server: &Server,
        started_at: Instant,
        Failure { error, .. }: &Failure,
    ) {
        if let Some(observer) = &self.observer {
            let started_at = started_at.into_std();
            observer(&FailedAttempt { url: &server.url, chain, started_at, error });
        }
    }

    /// Runs `attempt` on the server for `chain` until it succeeds or fails for good.
    pub async fn call<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        chain: Option<ChainId>,
        attempt: impl Fn(Arc<Server>) -> F,
    ) -> Result<T, ApiError> {
        Retry::new(self, chain).repeat_attempts(&attempt).await
    }

    /// [`Self::call`] for a large response, which a retry would only download again. Pings still
    /// detect a silent server, and the deadline still ends the retries.
    pub async fn call_download<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        chain: Option<ChainId>,
        attempt: impl Fn(Arc<Server>) -> F,
    ) -> Result<T, ApiError> {
        let min_attempt_timeout = self.policy.deadline.saturating_mul(DOWNLOAD_TIMEOUT_FACTOR);
        Retry { min_attempt_timeout, ..Retry::new(self, chain) }.repeat_attempts(&attempt).await
    }
}

/// The state of one call.
pub(crate) struct Retry<'a> {
    caller: &'a Caller,
    chain: Option<ChainId>,
    started_at: Instant,
    retry_count: u32,
    /// Whether `NOT_CERTIFIED` means that the server has waited, so that it needs no longer backoff.
    is_long_poll: bool,
    min_attempt_timeout: Duration,
    /// The URLs that answered `WRONG_CHAIN` or `UNAUTHENTICATED`, or named a sequencer that did.
    refusing_urls: BTreeSet<String>,
    /// The URLs whose attempt failed with `UNAVAILABLE`.
    unavailable_urls: BTreeSet<String>,
    /// The latest `UNAUTHENTICATED`. It is the call's error once every other URL has failed too.
    key_refusal: Option<Box<ApiError>>,
    /// The URL that named a sequencer in the previous attempt.
    redirecting_url: Option<String>,
    /// Explains more than the timeout of an attempt that the deadline cut short.
    last_error: Option<ApiError>,
    /// Whether the call has ignored one gateway's retry hint, because it went to another.
    has_left_overloaded_server: bool,
}

impl<'a> Retry<'a> {
    pub fn new(caller: &'a Caller, chain: Option<ChainId>) -> Self {
        Self::from_start_time(caller, chain, Instant::now())
    }

    pub fn from_start_time(
        caller: &'a Caller,
        chain: Option<ChainId>,
        started_at: Instant,
    ) -> Self {
        Self {
            caller,
            chain,
            started_at,
            retry_count: 0,
            is_long_poll: false,
            min_attempt_timeout: Duration::ZERO,
            refusing_urls: BTreeSet::new(),
            unavailable_urls: BTreeSet::new(),
            key_refusal: None,
            redirecting_url: None,
            last_error: None,
            has_left_overloaded_server: false,
        }
    }

    pub fn for_long_poll(self) -> Self {
        Self { is_long_poll: true, ..self }
    }

    pub fn get_limits(&self) -> CallLimits {
        CallLimits { policy: self.caller.policy, started_at: self.started_at }
    }

    pub fn select_server(&self) -> Arc<Server> {
        self.caller.select_server(self.chain)
    }

    fn get_remaining_time(&self) -> Duration {
        self.caller.policy.deadline.saturating_sub(self.started_at.elapsed())
    }

    pub async fn repeat_attempts<T, F: Future<Output = Result<T, Failure>>>(
        &mut self,
        attempt: &impl Fn(Arc<Server>) -> F,
    ) -> Result<T, ApiError> {
        loop {
            let server = self.select_server();
            if let Some(output) = self.run_attempt(&server, attempt(server.clone())).await? {
                return Ok(output);
            }
        }
    }

    /// Returns `None`, after the backoff, if the call should be attempted again.
    pub async fn run_attempt<T>(
        &mut self,
        server: &Arc<Server>,
        attempt: impl Future<Output = Result<T, Failure>>,
    ) -> Result<Option<T>, ApiError> {
        let Caller { routes, policy, .. } = self.caller;
        let started_at = Instant::now();
        let limit =
            policy.get_attempt_timeout(self.get_remaining_time()).max(self.min_attempt_timeout);
        let (failure, is_past_deadline) = match timeout(limit, attempt).await {
            Ok(Ok(output)) => {
                routes.record_success(self.chain);
                return Ok(Some(output));
            }
            Ok(Err(failure)) => (failure, false),
            Err(_) => (report_timeout(server, limit), limit < policy.attempt_timeout),
        };
        self.caller.observe_failure(self.chain, server, started_at, &failure);
        if is_past_deadline {
            let error = self.last_error.take().unwrap_or(failure.error);
            return Err(self.describe_deadline(error));
        }
        routes.record_failure(self.chain, server, &failure);
        self.wait_for_retry(server, failure).await.map(|()| None)
    }

    /// Returns the call's error, unless it should be attempted again.
    pub async fn wait_for_retry(
        &mut self,
        server: &Server,
        failure: Failure,
    ) -> Result<(), ApiError> {
        let (Caller { routes, policy, .. }, error) = (self.caller, failure.error);
        if !policy.allows_retries() {
            return Err(error);
        }
        let redirecting_url = failure.sequencer_address.map(|_| server.url.clone());
        let redirecting_url = std::mem::replace(&mut self.redirecting_url, redirecting_url);
        if let Some(refusal) = self.find_key_refusal(server, &error) {
            return Err(refusal);
        }
        if matches!(error.code, ErrorCode::WrongChain | ErrorCode::Unauthenticated) {
            // Another server may be a gateway, a replica of the right chain, or have newer keys.
            self.refusing_urls.extend(redirecting_url);
            let is_new = self.refusing_urls.insert(server.url.clone());
            if routes.get_servers().iter().all(|known| self.refusing_urls.contains(&known.url)) {
                return Err(error);
            }
            if is_new {
                return Ok(());
            }
        } else if !error.code.is_retriable() {
            return Err(error);
        }
        if routes.needs_probe(error.code) {
            // Boxed, so that the calls that never fail do not reserve memory for it.
            let probe = Box::pin(routes.leave_silent_servers());
            let _ = timeout(self.get_remaining_time(), probe).await;
        }
        sleep(self.take_backoff(server, &error).min(self.get_remaining_time())).await;
        if error.code == ErrorCode::Overloaded {
            let budget = routes.get_retry_budget(self.chain);
            _ = timeout(self.get_remaining_time(), Box::pin(budget.wait_for_retry())).await;
        }
        if self.get_remaining_time().is_zero() {
            return Err(self.describe_deadline(error));
        }
        self.last_error = Some(error);
        Ok(())
    }

    /// Records `error`. Returns a refusal of the API key if no server is left that could accept that key.
    fn find_key_refusal(&mut self, server: &Server, error: &ApiError) -> Option<ApiError> {
        match error.code {
            ErrorCode::Unauthenticated => self.key_refusal = Some(Box::new(error.clone())),
            ErrorCode::Unavailable => _ = self.unavailable_urls.insert(server.url.clone()),
            _ => return None,
        }
        let refusal = self.key_refusal.as_deref()?;
        let has_failed = |url: &String| {
            *url == server.url
                || self.refusing_urls.contains(url)
                || self.unavailable_urls.contains(url)
        };
        let servers = self.caller.routes.get_servers();
        servers.iter().all(|known| has_failed(&known.url)).then(|| refusal.clone())
    }

    fn take_backoff(&mut self, server: &Server, error: &ApiError) -> Duration {
        if self.is_long_poll && error.code == ErrorCode::NotCertified {
            self.retry_count = 0;
        }
        // The hint is about one gateway. If the next refuses too, all are probably overloaded.
        let ignores_hint = error.is_server_overloaded
            && self.select_server().url != server.url
            && !std::mem::replace(&mut self.has_left_overloaded_server, true);
        let without_hint = ignores_hint.then(|| ApiError { retry_after_ms: 0, ..error.clone() });
        let (error, call_age) = (without_hint.as_ref().unwrap_or(error), self.started_at.elapsed());
        let backoff = self.caller.policy.compute_backoff(error, self.retry_count, call_age);
        self.retry_count = self.retry_count.saturating_add(1);
        backoff
    }

    fn describe_deadline(&self, error: ApiError) -> ApiError {
        let (deadline, cause) = (self.caller.policy.deadline, &error.message);
        let message = format!("the outcome is unknown after the deadline of {deadline:?}: {cause}");
        // An unknown outcome is always retriable, even if the last server was of another chain.
        let code = if error.is_retriable() { error.code } else { ErrorCode::Unavailable };
        ApiError { code, message, ..error }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_grows_to_seconds_under_overload_or_in_a_long_outage_and_obeys_the_hint() {
        let unavailable = ApiError::new(ErrorCode::Unavailable, "");
        let build_overload = |hint_ms| ApiError::from_overload("", Duration::from_millis(hint_ms));
        for (error, retry_count, call_age_s, expected_ms) in [
            (unavailable.clone(), 0, 0, 5..=10),
            (unavailable.clone(), 9, 2, 125..=250),
            (unavailable.clone(), 50, 20, 1_000..=2_000),
            (unavailable, u32::MAX, 600, 2_000..=4_000),
            (build_overload(1), 9, 2, 2_000..=4_000),
            (build_overload(800), 0, 0, 800..=1_200),
        ] {
            let (policy, call_age) = (RetryPolicy::default(), Duration::from_secs(call_age_s));
            for _ in 0..100 {
                let backoff = policy.compute_backoff(&error, retry_count, call_age);
                assert!(expected_ms.contains(&backoff.as_millis()), "{error:?}: {backoff:?}");
            }
        }
    }
}
