//! The calls about the whole network: information, status and checkpoint time.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::proto::{self, ReplicaScope};
use buttonwood_api::{NetworkHealth, NetworkInfo};
use buttonwood_merkle::log::compute_root;
use buttonwood_messages::aggregator::NetworkStatus;
use buttonwood_messages::health::NetworkProblem;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, EpochHeader, Registry, hash_network_leaf};
use tokio::time::Instant;

use crate::Client;
use crate::failure::{Failure, accept_field};
use crate::verifier::ClockReading;

/// The checkpoint time is fetched again after this, which bounds the drift of its estimate.
const MAX_CLOCK_READING_AGE: Duration = Duration::from_secs(60);
/// A transfer id that another client may have signed is signed from a checkpoint that was the latest
/// this recently. A gateway answers sequential reads 100 ms apart, so signings must share them.
const MAX_RETRY_READING_AGE: Duration = Duration::from_secs(1);

impl Client {
    /// Also brings [`Self::get_registry`] up to date.
    pub async fn get_network_info(&self) -> Result<NetworkInfo, ApiError> {
        let call = self
            .caller
            .call(None, |server| async move { self.verifier.load_network_info(&server).await });
        call.await
    }

    /// Returns the registry from a server that has reached the aggregator during this call.
    pub async fn fetch_latest_registry(&self) -> Result<Arc<Registry>, ApiError> {
        let call = self.caller.call(None, |server| async move {
            let is_latest = self.verifier.load_latest_state(&server).await?;
            let message = "cannot ask the aggregator for the latest registry";
            is_latest.then_some(()).ok_or_else(|| Failure::new(ErrorCode::Unavailable, message))
        });
        Box::pin(call).await.map(|()| self.get_registry())
    }

    /// Verifies the checkpoint and the headers. No proof covers the other fields.
    pub async fn get_network_status(&self) -> Result<NetworkStatus, ApiError> {
        Ok(self.get_network_health(ReplicaScope::REPLICA_SCOPE_NONE).await?.status)
    }

    /// Returns the latest certified header of `chain` from the aggregator, which also knows that of a
    /// paused chain. Returns `None` while it issues no checkpoints: a restored one shows the cut
    /// before the operator has accepted the loss.
    pub async fn fetch_certified_header(
        &self,
        chain: ChainId,
    ) -> Result<Option<EpochHeader>, ApiError> {
        let status = self.get_network_status().await?;
        let is_running = !status.problems.iter().any(NetworkProblem::stops_checkpoints);
        let mut headers = status.chains.into_iter().map(|status| status.header);
        Ok(headers.find(|header| is_running && header.chain == chain))
    }

    /// As [`Self::get_network_status`], with the reports of the replicas in `scope`.
    pub async fn get_network_health(&self, scope: ReplicaScope) -> Result<NetworkHealth, ApiError> {
        let call = self.caller.call(None, |server| async move {
            let request = proto::GetNetworkStatusRequest { replica_scope: scope.into() };
            let response = server.stub.get_network_status(request).await?;
            let health: NetworkHealth = accept_field(response.into_owned().try_into())?;
            let status = &health.status;
            let signed = &status.checkpoint;
            let hashes = status.chains.iter().map(|chain| chain.header.compute_hash());
            let leaves = Vec::from_iter(hashes.map(|hash| hash_network_leaf(&hash)));
            if compute_root(&leaves) != signed.checkpoint.network_root {
                return Err(Failure::from_invalid_response(
                    "the headers do not match network_root",
                ));
            }
            self.verifier.verify(&server, |keys, cache| signed.verify(&[], keys, cache)).await?;
            Ok(health)
        });
        call.await
    }

    /// Returns the checkpoint time `lifetime` from now. It never reads the local wall clock, and
    /// asks a server about once a minute.
    pub async fn compute_valid_until_ms(&self, lifetime: Duration) -> Result<u64, ApiError> {
        Ok(self.read_clock().await?.estimate_time_ms(lifetime))
    }

    pub(crate) async fn read_clock(&self) -> Result<ClockReading, ApiError> {
        self.find_clock_reading(|reading| reading.read_at.elapsed() < MAX_CLOCK_READING_AGE).await
    }

    /// Returns a checkpoint at least as late as any that another client had read
    /// [`MAX_RETRY_READING_AGE`] before this call.
    pub(crate) async fn read_latest_clock(&self) -> Result<ClockReading, ApiError> {
        self.read_clock_within(MAX_RETRY_READING_AGE).await
    }

    /// Returns a checkpoint that was the latest less than `max_age` before this call, or later.
    pub(crate) async fn read_clock_within(
        &self,
        max_age: Duration,
    ) -> Result<ClockReading, ApiError> {
        let called_at = Instant::now();
        self.find_clock_reading(|reading| {
            reading.latest_at.is_some_and(|latest_at| latest_at + max_age >= called_at)
        })
        .await
    }

    async fn find_clock_reading(
        &self,
        is_recent: impl Fn(&ClockReading) -> bool,
    ) -> Result<ClockReading, ApiError> {
        let get_recent_reading = &|| self.verifier.get_clock_reading().filter(&is_recent);
        if let Some(reading) = get_recent_reading() {
            return Ok(reading);
        }
        let call = self.caller.call(None, |server| async move {
            self.verifier
                .refresh_unless_changed(&server, || get_recent_reading().is_some())
                .await?;
            let message =
                "the checkpoint time is unknown: the aggregator did not answer the server";
            get_recent_reading().ok_or_else(|| Failure::new(ErrorCode::Unavailable, message))
        });
        Box::pin(call).await
    }
}
