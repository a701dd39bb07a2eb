//! What a client has verified about its network: genesis, registry and checkpoint time.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::{NetworkInfo, proto};
use buttonwood_messages::ErrorCode;
use buttonwood_protocol::{Certificate, CheckpointCache, Genesis, NetworkId, Registry};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::failure::{Failure, accept_field, mark_undecided};
use crate::server::Server;

/// Responses can fail verification at any rate, so registry fetches are spaced by at least this.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// A reading lags by up to the longest interval between idle checkpoints.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(5);
/// For this long after the client learns of a rotation of the aggregator's key, an honest server's
/// response may predate that rotation.
const MAX_STALE_RESPONSE_AGE: Duration = Duration::from_secs(20);

pub(crate) struct Verifier {
    pub network: NetworkId,
    pub genesis: Arc<Genesis>,
    registry: Mutex<Arc<Registry>>,
    /// The registry before the last rotation of the aggregator's key, and when it was replaced.
    superseded_registry: Mutex<Option<(Arc<Registry>, Instant)>>,
    cache: CheckpointCache,
    clock: Mutex<Option<ClockReading>>,
    /// Held during a fetch.
    last_refresh: tokio::sync::Mutex<Option<Refresh>>,
}

#[derive(Clone, Copy)]
struct Refresh {
    started_at: Instant,
    has_succeeded: bool,
}

/// The time of the latest checkpoint at a moment of the local monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading {
    pub time_ms: u64,
    pub read_at: Instant,
    /// No server has shown a later checkpoint before this moment.
    pub latest_at: Option<Instant>,
}

impl ClockReading {
    pub fn estimate_time_ms(&self, offset: Duration) -> u64 {
        let offset_ms = self.read_at.elapsed().saturating_add(offset).as_millis();
        self.time_ms.saturating_add(offset_ms.try_into().unwrap_or(u64::MAX))
    }
}

pub(crate) async fn fetch_network_info(server: &Server) -> Result<NetworkInfo, Failure> {
    accept_field(request_network_info(server, false).await?.try_into())
}

async fn request_network_info(
    server: &Server,
    is_refresh: bool,
) -> Result<proto::GetNetworkInfoResponse, Failure> {
    let protocol_version = buttonwood_api::CLIENT_PROTOCOL_VERSION;
    let request = proto::GetNetworkInfoRequest { protocol_version, is_refresh };
    let response = server.stub.get_network_info(request).await.map_err(|error| {
        // It precedes every signing, so a forged error could pass for that of a repeated payment.
        let failure = Failure::from(error);
        Failure { error: mark_undecided(failure.error), ..failure }
    })?;
    Ok(response.into_owned())
}

impl Verifier {
    pub fn new(info: &NetworkInfo) -> Result<Self, Failure> {
        let registry =
            Registry::from_genesis(&info.genesis).map_err(Failure::from_invalid_response)?;
        let verifier = Self {
            network: registry.get_network(),
            genesis: info.genesis.clone(),
            registry: Mutex::new(Arc::new(registry)),
            superseded_registry: Mutex::default(),
            cache: CheckpointCache::default(),
            clock: Mutex::default(),
            last_refresh: Default::default(),
        };
        verifier.accept_network_info(info).map(|()| verifier)
    }

    pub fn get_registry(&self) -> Arc<Registry> {
        self.registry.lock().clone()
    }

    pub fn get_clock_reading(&self) -> Option<ClockReading> {
        *self.clock.lock()
    }

    pub fn discard_clock_reading(&self) {
        *self.clock.lock() = None;
    }

    /// Discards the clock reading if `answer` suggests that checkpoint time has stepped forward, or
    /// that this machine was suspended.
    pub fn observe_answer(&self, answer: Result<&Arc<Certificate>, &Failure>) {
        self.clock.lock().take_if(|reading| match answer {
            Ok(certificate) => {
                let time_ms = certificate.inclusion.get_checkpoint().time_ms;
                reading.estimate_time_ms(MAX_CLOCK_LAG) < time_ms
            }
            Err(failure) => failure.error.code == ErrorCode::Expired,
        });
    }

    /// Verifies `info`, and adopts its later registry entries and checkpoint time.
    pub fn accept_network_info(&self, info: &NetworkInfo) -> Result<(), Failure> {
        if info.genesis != self.genesis {
            self.check_network(info.genesis.compute_network_id())?;
        }
        let mut registry = self.registry.lock();
        // A recovery may have lost entries that this client has read. Nodes follow the same rule.
        if let Some(successor) = registry.find_successor(&self.genesis, &info.registry_entries) {
            let superseded = std::mem::replace(&mut *registry, Arc::new(successor));
            *self.superseded_registry.lock() = Some((superseded, Instant::now()));
        }
        for (index, entry) in info.registry_entries.iter().enumerate() {
            match registry.get_entries_after(Default::default()).get(index) {
                Some(known) if known == entry => {}
                // An entry that differs from a known one fails here, for its version.
                _ => {
                    let superseded = entry.retirement.is_some().then(|| registry.clone());
                    let applied = Arc::make_mut(&mut registry).apply_entry(entry.clone());
                    applied.map_err(Failure::from_invalid_response)?;
                    if let Some(superseded) = superseded {
                        *self.superseded_registry.lock() = Some((superseded, Instant::now()));
                    }
                }
            }
        }
        if let Some(signed) = &info.checkpoint {
            let check = |keys: &Registry, cache: &CheckpointCache| signed.verify(&[], keys, cache);
            check(&registry, &self.cache).map_err(|cause| self.classify_failure(cause, check))?;
            let (time_ms, mut clock) = (signed.checkpoint.time_ms, self.clock.lock());
            if clock.is_none_or(|known| known.time_ms <= time_ms) {
                let latest_at = clock.and_then(|known| known.latest_at);
                *clock = Some(ClockReading { time_ms, read_at: Instant::now(), latest_at });
            }
        }
        Ok(())
    }

    /// Records that the accepted `info` answers a request that started at `requested_at`.
    pub fn confirm_clock_reading(&self, info: &NetworkInfo, requested_at: Instant) {
        if let (Some(signed), Some(reading)) = (&info.checkpoint, &mut *self.clock.lock())
            && reading.time_ms >= signed.checkpoint.time_ms
        {
            reading.latest_at = reading.latest_at.max(Some(requested_at));
        }
    }

    /// Fetches the network information from `server`, and accepts it.
    pub async fn load_network_info(&self, server: &Server) -> Result<NetworkInfo, Failure> {
        let requested_at = Instant::now();
        let info = fetch_network_info(server).await?;
        self.accept_network_info(&info)?;
        self.confirm_clock_reading(&info, requested_at);
        Ok(info)
    }

    /// [`Self::load_network_info`] without the genesis and the nodes, which take megabytes in a large network.
    /// Returns whether the server has reached the aggregator.
    pub async fn load_latest_state(&self, server: &Server) -> Result<bool, Failure> {
        let requested_at = Instant::now();
        let response = request_network_info(server, true).await?;
        self.check_network(response.network_id.parse().map_err(Failure::from_invalid_response)?)?;
        let info = accept_field(NetworkInfo::from_response(response, self.genesis.clone()))?;
        self.accept_network_info(&info)?;
        self.confirm_clock_reading(&info, requested_at);
        Ok(info.checkpoint.is_some())
    }

    fn check_network(&self, found: NetworkId) -> Result<(), Failure> {
        if found == self.network {
            return Ok(());
        }
        let cause = format!("the server is in network {found}, not {}", self.network);
        Err(Failure::from_invalid_response(cause))
    }

    /// Runs `check`. A failure may be due to a registry version or key rotation that is not known
    /// here yet, so it counts only after a fetch of the registry from `server`.
    pub async fn verify<T, E: Display>(
        &self,
        server: &Server,
        check: impl Fn(&Registry, &CheckpointCache) -> Result<T, E>,
    ) -> Result<T, Failure> {
        let mut is_latest = false;
        loop {
            let registry = self.get_registry();
            match check(&registry, &self.cache) {
                Err(_) if !is_latest => {}
                result => return result.map_err(|cause| self.classify_failure(cause, check)),
            }
            // Boxed, because this rare path would otherwise enlarge every call's future.
            let has_changed = || !Arc::ptr_eq(&registry, &self.get_registry());
            is_latest = Box::pin(self.refresh_unless_changed(server, has_changed)).await?;
        }
    }

    /// Tells a response that a rotation has overtaken from an invalid one. Neither is accepted.
    fn classify_failure<T, E: Display>(
        &self,
        cause: E,
        check: impl Fn(&Registry, &CheckpointCache) -> Result<T, E>,
    ) -> Failure {
        let superseded = self.superseded_registry.lock().clone();
        let is_stale = superseded.is_some_and(|(registry, replaced_at)| {
            replaced_at.elapsed() < MAX_STALE_RESPONSE_AGE
                && check(&registry, &CheckpointCache::default()).is_ok()
        });
        if !is_stale {
            return Failure::from_invalid_response(cause);
        }
        let message = format!("the response predates a rotation of the aggregator's key: {cause}");
        Failure::new(ErrorCode::Unavailable, message)
    }

    /// Concurrent callers share a fetch that started after they called.
    pub async fn refresh_network_info(&self, server: &Server) -> Result<(), Failure> {
        self.refresh_unless_changed(server, || false).await.map(drop)
    }

    /// Returns `false` without a fetch if `has_changed` holds after the one in flight. Every
    /// response fails its check when the registry changes, and would otherwise wait for the next fetch.
    pub async fn refresh_unless_changed(
        &self,
        server: &Server,
        has_changed: impl Fn() -> bool,
    ) -> Result<bool, Failure> {
        let called_at = Instant::now();
        let mut last_refresh = self.last_refresh.lock().await;
        if let Some(Refresh { started_at, has_succeeded }) = *last_refresh {
            if has_succeeded && started_at > called_at {
                return Ok(true);
            }
            if has_changed() {
                return Ok(false);
            }
            sleep_until(started_at + MIN_REFRESH_INTERVAL).await;
        }
        let refresh =
            last_refresh.insert(Refresh { started_at: Instant::now(), has_succeeded: false });
        self.load_latest_state(server).await?;
        refresh.has_succeeded = true;
        Ok(true)
    }
}
