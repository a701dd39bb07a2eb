//! The checker's settings.

use std::num::NonZero;

use buttonwood_protocol::limits::MAX_WITNESS_BYTES;
use serde::{Deserialize, Serialize};

/// One chain never occupies every worker, so there are at least two.
const MIN_WORKER_COUNT: usize = 2;
const MAX_DEFAULT_WORKER_COUNT: usize = 16;
const MAX_WORKER_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CheckerSettings {
    /// The most large witnesses that are checked at once, each on its own thread. Defaults to the
    /// number of cores, from 2 to 16.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worker_count: Option<usize>,
    /// The most workers that one chain occupies. One worker is always left for other chains.
    pub max_workers_per_chain: usize,
    /// The most witness bytes of one chain that are queued or being checked.
    pub max_chain_queue_bytes: u64,
    /// Beyond this total, only a chain that stays within an equal share of it is admitted, up to
    /// twice this total.
    pub max_queue_bytes: u64,
}

impl Default for CheckerSettings {
    fn default() -> Self {
        Self {
            worker_count: None,
            max_workers_per_chain: 2,
            max_chain_queue_bytes: 64 << 20,
            max_queue_bytes: 512 << 20,
        }
    }
}

impl CheckerSettings {
    pub fn validate(&self) -> Result<(), String> {
        let Self { worker_count, max_workers_per_chain, max_chain_queue_bytes, max_queue_bytes } =
            *self;
        let worker_counts = MIN_WORKER_COUNT..=MAX_WORKER_COUNT;
        if let Some(count) = worker_count.filter(|count| !worker_counts.contains(count)) {
            return Err(format!(
                "worker_count is {count}; expected {MIN_WORKER_COUNT} to {MAX_WORKER_COUNT}"
            ));
        }
        if max_workers_per_chain == 0 {
            return Err("max_workers_per_chain is 0; expected at least 1".into());
        }
        if max_chain_queue_bytes < MAX_WITNESS_BYTES as u64 {
            return Err(format!(
                "max_chain_queue_bytes is {max_chain_queue_bytes}; expected at least the largest \
                 witness, {MAX_WITNESS_BYTES}"
            ));
        }
        if max_queue_bytes < max_chain_queue_bytes {
            return Err(format!(
                "max_queue_bytes is {max_queue_bytes}; expected at least max_chain_queue_bytes, \
                 {max_chain_queue_bytes}"
            ));
        }
        Ok(())
    }

    pub(crate) fn get_worker_count(&self) -> usize {
        self.worker_count.unwrap_or_else(|| {
            let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
            core_count.clamp(MIN_WORKER_COUNT, MAX_DEFAULT_WORKER_COUNT)
        })
    }
}
