//! [`SigningFence`]: keeps what was signed before a rebuild or a recovery from taking effect out of turn.
//!
//! A signing states when it expires, but not when it was made. So a fence covers those with the SDKs'
//! default lifetime, or a shorter one. See `journal/chain/signing-fence.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::signed_answers::MAX_REFUSAL_EXTENSION_MS;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::Operation;

/// That of the SDKs' signings, all of which a refusal can be extended to cover.
const DEFAULT_LIFETIME_MS: u64 = MAX_REFUSAL_EXTENSION_MS;
/// How far a signer's clock may be ahead of the checkpoints' time.
const MAX_CLOCK_LEAD_MS: u64 = 60_000;
/// Far more policy updates than a loss can take.
const POLICY_VERSION_STEP: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningFence {
    /// The chain may lack policy updates and rules that its authority has signed up to this time.
    pub lost_at_ms: u64,
    /// The chain may lack the refusals of what was signed up to this time, or 0.
    pub refusals_lost_at_ms: u64,
}

impl SigningFence {
    /// For a chain that holds every refusal that it has reported.
    pub fn new(lost_at_ms: u64) -> Self {
        Self { lost_at_ms, refusals_lost_at_ms: 0 }
    }

    /// A chain reports a refusal only with a certificate, so none follows `last_certified_at_ms`.
    pub fn with_lost_refusals(self, last_certified_at_ms: u64) -> Self {
        let time_ms = last_certified_at_ms.saturating_add(MAX_CLOCK_LEAD_MS);
        Self { refusals_lost_at_ms: time_ms.min(self.lost_at_ms), ..self }
    }

    pub(crate) fn merge_fence(self, other: Self) -> Self {
        Self {
            lost_at_ms: self.lost_at_ms.max(other.lost_at_ms),
            refusals_lost_at_ms: self.refusals_lost_at_ms.max(other.refusals_lost_at_ms),
        }
    }

    /// Returns a policy version that no lost update has, and that none follows.
    pub(crate) fn choose_policy_version(&self, current_version: u64) -> u64 {
        match current_version < self.lost_at_ms {
            true => self.lost_at_ms,
            false => current_version.saturating_add(POLICY_VERSION_STEP),
        }
    }

    /// Fails with a retriable error if the chain may have refused `operation`, or executed and reversed it.
    pub fn check_operation(&self, operation: &Operation) -> Result<(), ApiError> {
        let lost_at_ms = match operation.action.is_chain_rule() {
            true => self.lost_at_ms,
            false => self.refusals_lost_at_ms,
        };
        let max_time_ms = lost_at_ms.saturating_add(DEFAULT_LIFETIME_MS);
        if lost_at_ms == 0 || operation.valid_until_ms > max_time_ms {
            return Ok(());
        }
        let message = format!(
            "after a rebuild or a recovery, the chain cannot tell what became of this signing; sign \
             the same transfer id with a valid_until_ms above {max_time_ms}"
        );
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::TOKEN;
    use buttonwood_protocol::{
        Action, Address, Amount, ChainId, TransferId, VersionedPolicy, WalletState,
    };
    use buttonwood_replication::StateMachine;

    use super::*;
    use crate::Command;
    use crate::tables::SIGNING_FENCE;
    use crate::testing::TestChain;

    const TIME_MS: u64 = 1_800_000_000_000;

    /// Returns whether a payment and a rule pass, if each was signed at `time_ms`.
    fn check_signings(fence: SigningFence, time_ms: u64) -> [bool; 2] {
        let wallet = Address([1; 20]);
        let payment = Action::Transfer { recipient: wallet, token: TOKEN, amount: Amount(1) };
        [payment, Action::SetWallet { wallet, state: WalletState::Open }].map(|action| {
            let (chain, transfer_id) = (ChainId(0), TransferId([0; 16]));
            let valid_until_ms = time_ms + DEFAULT_LIFETIME_MS;
            let operation = Operation { chain, transfer_id, valid_until_ms, action, guard: None };
            fence.check_operation(&operation).is_ok()
        })
    }

    #[test]
    fn a_fence_holds_earlier_rules_and_after_lost_refusals_earlier_payments() {
        let fence = SigningFence::new(TIME_MS);
        assert_eq!(check_signings(SigningFence::default(), 0), [true, true]);
        assert_eq!(check_signings(fence, TIME_MS), [true, false]);
        let (recent, old) = (fence.with_lost_refusals(TIME_MS - 1), fence.with_lost_refusals(0));
        assert_eq!(check_signings(recent, TIME_MS), [false, false]);
        assert_eq!(check_signings(recent, TIME_MS + 1), [true, true]);
        assert_eq!(check_signings(old, MAX_CLOCK_LEAD_MS), [false, false]);
        assert_eq!(check_signings(old, MAX_CLOCK_LEAD_MS + 1), [true, false]);
    }

    #[test]
    fn only_a_rebuild_from_exports_leaves_a_placeholder_policy() {
        let (mut chain, fence) = (TestChain::new(), SigningFence::new(TIME_MS));
        let mut apply_command = |command: Command| {
            chain.machine.apply(&mut chain.store, &command.compress());
            chain.reload_from_snapshot();
            VersionedPolicy::clone(&chain.machine.watch_policy().borrow())
        };
        assert!(!apply_command(Command::RaiseFence(fence)).is_placeholder);
        assert!(apply_command(Command::RaiseFence(fence.with_lost_refusals(0))).is_placeholder);
        let current = apply_command(Command::RaiseFence(fence));
        assert!(current.is_placeholder);
        let next = VersionedPolicy::new(current.version + 1, current.policy);
        assert_eq!(apply_command(Command::SetPolicy(next.clone())), next);
    }

    #[test]
    fn no_lost_policy_update_follows_a_fence_even_after_a_clock_has_gone_back() {
        let mut chain = TestChain::new();
        let first = SigningFence::new(TIME_MS).with_lost_refusals(TIME_MS);
        for fence in [first, SigningFence::new(TIME_MS), SigningFence::new(TIME_MS - 1_000)] {
            let policy = chain.machine.watch_policy();
            let lost_version = policy.borrow().version;
            chain.machine.apply(&mut chain.store, &Command::RaiseFence(fence).compress());
            chain.reload_from_snapshot();
            let (policy, expected) = (chain.machine.watch_policy(), policy.borrow().clone());
            for version in lost_version..lost_version + 100 {
                let update = Command::SetPolicy(VersionedPolicy { version, ..Default::default() });
                chain.machine.apply(&mut chain.store, &update.compress());
            }
            assert_eq!(*policy.borrow(), expected);
            assert_eq!(SIGNING_FENCE.get(&chain.store, &()), Some(first));
        }
    }
}
