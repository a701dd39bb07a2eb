//! Keeps the delayed update of a command that has failed from committing after a later command.
//!
//! A signed update stays valid until its version is used, and a command that finds nothing to change uses
//! none. So each command fences the earlier ones before it reads the registry. A command that still runs
//! takes a new token, and sends its update again.

use std::sync::Arc;

use buttonwood_messages::aggregator::{AggregatorError, FencingToken, UpdateUnlessFenced};
use buttonwood_protocol::RegistryVersion;
use tokio::sync::Mutex;

use crate::service::{Aggregator, build_redirect};

/// The latest token, with the term in which it was issued. It is locked while an update is undecided.
#[derive(Default)]
pub struct UpdateFence(Arc<Mutex<Option<(u64, FencingToken)>>>);

impl Aggregator {
    pub async fn fence_updates(&self) -> Result<FencingToken, AggregatorError> {
        let mut latest = self.update_fence.0.lock().await;
        let term = self.check_role()?;
        // A deposed leader cannot void its successor's token.
        self.replica.confirm_leadership().await.map_err(build_redirect)?;
        let token = FencingToken(self.context.get_host().get_random_u64());
        *latest = Some((term, token));
        Ok(token)
    }

    pub async fn update_unless_fenced(
        self: Arc<Self>,
        UpdateUnlessFenced { update, token }: UpdateUnlessFenced,
        is_halted: bool,
    ) -> Result<Option<RegistryVersion>, AggregatorError> {
        let latest = self.update_fence.0.clone().lock_owned().await;
        if *latest != Some((self.check_role()?, token)) {
            return Ok(None);
        }
        // The task keeps the lock if the caller leaves, because the update may commit all the same.
        let task = tokio::spawn(async move {
            let result = self.update_registry(update, is_halted).await;
            drop(latest);
            result
        });
        task.await.unwrap_or(Err(AggregatorError::NotLeader { leader: None })).map(Some)
    }
}
