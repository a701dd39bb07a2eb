//! Reads and changes the chain's claim policy.

use std::time::Duration;

use buttonwood_messages::chain::SetClaimPolicy;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Address, PolicyUpdate, VersionedPolicy};

use super::Call;
use crate::handle::report_not_sequencer;
use crate::state::Command;
use crate::state::tables::REPLACED_POLICIES;

/// Hashing the largest policy and verifying its signature, for each holder that signs.
const AUTHORIZATION_COST: Duration = Duration::from_millis(1);

impl Call<'_> {
    pub(super) async fn get_claim_policy(&self) -> Result<VersionedPolicy, ApiError> {
        self.confirm_leadership().await?;
        Ok(VersionedPolicy::clone(&self.sequencer.get_policy()))
    }

    pub(super) async fn set_claim_policy(
        &self,
        call: SetClaimPolicy,
    ) -> Result<VersionedPolicy, ApiError> {
        call.check_limits()?;
        self.sequencer.check_first_certificate()?;
        let (signer, next) = self.verify_update(call.update).await?;
        let chain = &self.sequencer.chain;
        let is_next = self.get_claim_policy().await?.version.checked_add(1) == Some(next.version);
        let is_authorized = signer == self.read_token_authority().await?;
        if is_next && is_authorized {
            let command = Command::SetPolicy(next.clone()).compress();
            let result = chain.replica.propose(command).await;
            result.map_err(|error| report_not_sequencer(chain.id, error, error.leader))?;
        }
        // Also for a former authority, whose update may have taken effect before it was replaced.
        let current = self.sequencer.get_policy();
        if *current == next || (next.version < current.version && self.was_replaced(&next).await?) {
            return Ok(next);
        }
        let is_stale = next.version <= current.version;
        if !is_authorized && !is_stale {
            let message = format!("{signer} is not the token authority of chain {}", chain.id);
            return Err(ApiError::new(ErrorCode::PermissionDenied, message));
        }
        let message = format!(
            "the update is for version {}, but the policy of chain {} is at version {}",
            next.version, chain.id, current.version
        );
        // An update for a later version takes effect if it is sent again in its turn.
        Err(ApiError::new(
            if is_stale { ErrorCode::InvalidArgument } else { ErrorCode::Unavailable },
            message,
        ))
    }

    /// Returns whether `policy` was in effect before the current one.
    async fn was_replaced(&self, policy: &VersionedPolicy) -> Result<bool, ApiError> {
        let version = policy.version;
        let hash = self.epochs.read_snapshot(self.client, 1, move |state| {
            REPLACED_POLICIES.read(&state.view, &version)
        });
        Ok(hash.await? == Some(policy.compute_hash(self.sequencer.chain.id)))
    }

    /// A replacement in the registry counts before any epoch has it, because a paused chain makes none.
    async fn read_token_authority(&self) -> Result<Address, ApiError> {
        let chain = &self.sequencer.chain;
        let (authority, version) = self
            .epochs
            .read_snapshot(self.client, 1, |state| {
                Ok((state.token_authority, state.registry_version))
            })
            .await?;
        let registry = chain.context.registry.get();
        let rules = registry.build_chain_rules(chain.id, registry.get_version());
        Ok(rules.find_new_authority(version).unwrap_or(authority))
    }

    /// Returns the update's signer and policy.
    async fn verify_update(
        &self,
        update: PolicyUpdate,
    ) -> Result<(Address, VersionedPolicy), ApiError> {
        let chain = &self.sequencer.chain;
        if update.chain != chain.id {
            let message = format!("the update is for chain {}, not {}", update.chain, chain.id);
            return Err(ApiError::new(ErrorCode::WrongChain, message));
        }
        let network = chain.context.endpoint.get_network_id();
        let cost = AUTHORIZATION_COST * update.signer.get_threshold() as u32;
        // In the client's queue, because anyone can send an invalid signature.
        let check = move || {
            if !update.has_valid_signature(network) {
                let message = "the signature of the update is invalid";
                return Err(ApiError::new(ErrorCode::InvalidSignature, message));
            }
            Ok((update.signer.compute_address(), update.next))
        };
        self.epochs.run_work(self.client, cost, check).await
    }
}
