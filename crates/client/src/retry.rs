//! Runs a call as a series of attempts, with timeouts, backoff and a deadline.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::chain::CALL_TIMEOUT;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::Backoff;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout};

use crate::failure::Failure;
use crate::routes::Routes;
use crate::server::Server;

/// An attempt at a download may take this many times the deadline.
const DOWNLOAD_TIMEOUT_FACTOR: u32 = 10;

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
            max_backoff: Duration::from_millis(250),
            attempt_timeout: CALL_TIMEOUT + Duration::from_secs(5),
        }
    }
}

impl RetryPolicy {
    /// One attempt, to one of the client's own URLs. Its error is returned unchanged.
    pub fn none() -> Self {
        Self::from_deadline(Duration::ZERO)
    }

    pub fn from_deadline(deadline: Duration) -> Self {
        Self { deadline, ..Self::default() }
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
    backoff: Backoff,
    min_attempt_timeout: Duration,
    /// The URLs that answered `WRONG_CHAIN`, or named a sequencer that did.
    wrong_chain_urls: BTreeSet<String>,
    /// The URL that named a sequencer in the previous attempt.
    redirecting_url: Option<String>,
    /// Explains more than the timeout of an attempt that the deadline cut short.
    last_error: Option<ApiError>,
    /// Held from the first `OVERLOADED` until the call ends.
    overload_permit: Option<OwnedSemaphorePermit>,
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
            backoff: Backoff::new(caller.policy.initial_backoff, caller.policy.max_backoff),
            min_attempt_timeout: Duration::ZERO,
            wrong_chain_urls: BTreeSet::new(),
            redirecting_url: None,
            last_error: None,
            overload_permit: None,
        }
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
            Ok(Ok(output)) => return Ok(Some(output)),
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
        if error.code == ErrorCode::WrongChain {
            // Another server may be a gateway, or a replica of the right chain.
            self.wrong_chain_urls.extend(redirecting_url);
            let is_new = self.wrong_chain_urls.insert(server.url.clone());
            if routes.get_servers().iter().all(|known| self.wrong_chain_urls.contains(&known.url)) {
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
        if error.code == ErrorCode::Overloaded && self.overload_permit.is_none() {
            let permit = routes.get_retry_window(self.chain).acquire_owned();
            let permit = timeout(self.get_remaining_time(), permit).await;
            self.overload_permit = permit.ok().and_then(Result::ok);
        }
        let delay = self.backoff.take_delay().mul_f64(rand::random_range(0.5..1.0));
        sleep(delay.min(self.get_remaining_time())).await;
        if self.get_remaining_time().is_zero() {
            return Err(self.describe_deadline(error));
        }
        self.last_error = Some(error);
        Ok(())
    }

    fn describe_deadline(&self, error: ApiError) -> ApiError {
        let (deadline, cause) = (self.caller.policy.deadline, &error.message);
        let message = format!("the outcome is unknown after the deadline of {deadline:?}: {cause}");
        // An unknown outcome is always retriable, even if the last server was of another chain.
        let code = if error.is_retriable() { error.code } else { ErrorCode::Unavailable };
        ApiError { code, message, ..error }
    }
}
