//! Decides, from the guards on the chain, whether a payout may pay, and executes its own guards.
//!
//! The payouts of one set of payments form a list. The first holds the digest guards that follow no
//! name, and each later one those that follow its predecessor's name. Each position has one holder,
//! so a mistyped name finds its position taken. That needs every predecessor to be in the list.

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::TokenId;
use futures::future::try_join_all;

use super::plan::Guard;
use super::{Payout, PayoutError, PayoutName};

/// The state of a list of guards on the chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GuardState {
    Absent,
    /// At least one has executed, the earliest at this checkpoint time.
    Started {
        time_ms: u64,
    },
    /// One of their ids has executed another action.
    Conflicting,
}

fn is_conflict(error: &ApiError) -> bool {
    error.code == ErrorCode::TransferIdConflict
}

impl Payout {
    pub(super) async fn look_up_guards(&self, guards: Vec<Guard>) -> Result<GuardState, ApiError> {
        let lookups = guards.into_iter().map(|(transfer_id, action)| async move {
            let Some(receipt) = self.find_receipt(transfer_id).await? else {
                return Ok(None);
            };
            let time_ms = receipt.certificate.header.timestamp_ms;
            self.check_receipt(&receipt, transfer_id, action).map(|()| Some(time_ms))
        });
        match try_join_all(lookups).await.map(|times| times.into_iter().flatten().min()) {
            Ok(None) => Ok(GuardState::Absent),
            Ok(Some(time_ms)) => Ok(GuardState::Started { time_ms }),
            Err(error) if is_conflict(&error) => Ok(GuardState::Conflicting),
            Err(error) => Err(error),
        }
    }

    /// Returns when the first run under this name started, if there was one.
    pub(super) async fn check_name(&self) -> Result<Option<u64>, PayoutError> {
        let plan = &self.plan;
        match self.look_up_guards(plan.build_name_guards(&plan.name)).await? {
            GuardState::Started { time_ms } => Ok(Some(time_ms)),
            GuardState::Conflicting => Err(PayoutError::NameConflict(plan.name.clone())),
            GuardState::Absent
                if self.options.name.is_none() && self.has_naming_marker().await? =>
            {
                Err(PayoutError::NameRequired)
            }
            GuardState::Absent => Ok(None),
        }
    }

    /// Returns the error for this payout if it has no paid row, because another one that a recovery
    /// has left without guards holds its name or position.
    pub(super) async fn find_marker_conflict(&self) -> Result<Option<PayoutError>, ApiError> {
        let (plan, predecessor) = (&self.plan, self.options.repeat_of.as_ref());
        let ids = plan.build_recovery_markers(predecessor, plan.payments[0].token).map(|it| it.0);
        let items =
            self.client.prove_operations(plan.source, self.wallet.get_address(), &ids).await?;
        let errors = [PayoutError::NameConflict(plan.name.clone()), PayoutError::RepeatedRows];
        Ok(items.into_iter().zip(errors).find_map(|(item, error)| item.map(|_| error)))
    }

    pub(super) async fn has_naming_marker(&self) -> Result<bool, ApiError> {
        // One of another token conflicts, and so is found too.
        let marker = self.plan.build_naming_marker(self.plan.payments[0].token);
        Ok(self.look_up_guards(vec![marker]).await? != GuardState::Absent)
    }

    /// Returns the lists of guards that must execute, one after another, to give the payout its
    /// position. With `has_paid_row` it has had a predecessor, although a recovery may have voided that.
    pub(super) async fn check_position(
        &self,
        has_paid_row: bool,
    ) -> Result<Vec<Vec<Guard>>, PayoutError> {
        let predecessor = self.options.repeat_of.as_ref();
        let mut guard_lists = match predecessor.filter(|_| !has_paid_row) {
            Some(name) => self.check_predecessor(name).await?,
            None => Vec::new(),
        };
        let guards = self.plan.build_digest_guards(&self.plan.name, predecessor);
        if self.look_up_guards(guards.clone()).await? == GuardState::Conflicting {
            return Err(PayoutError::RepeatedRows);
        }
        guard_lists.push(guards);
        Ok(guard_lists)
    }

    /// For a payout with a paid row and name guards: returns its digest guards if a recovery has
    /// voided any. A conflict is no error, because a resumption may omit `repeat_of`.
    pub(super) async fn find_void_position_guards(&self) -> Result<Vec<Vec<Guard>>, ApiError> {
        // A later position is vacant also if `repeat_of` is a mistake, and taking it would close a cycle.
        if self.options.repeat_of.is_some() {
            return Ok(Vec::new());
        }
        let plan = &self.plan;
        let guards = plan.build_digest_guards(&plan.name, None);
        let ids = Vec::from_iter(guards.iter().map(|guard| guard.0));
        let items =
            self.client.prove_operations(plan.source, self.wallet.get_address(), &ids).await?;
        let is_void = items.iter().any(Option::is_none)
            && self.look_up_guards(guards.clone()).await? != GuardState::Conflicting;
        Ok(Vec::from_iter(is_void.then_some(guards)))
    }

    /// Returns the guards that give `name` the first position, unless another name holds that. A
    /// run that was killed after its name guards has left that position open to any name.
    pub(super) async fn check_predecessor(
        &self,
        name: &PayoutName,
    ) -> Result<Vec<Vec<Guard>>, PayoutError> {
        let refuse = |cause| Err(PayoutError::InvalidRepeat { name: name.clone(), cause });
        if *name == self.plan.name {
            return refuse(PayoutError::SELF_REPEAT);
        }
        let name_guards = self.plan.build_name_guards(name);
        let ids = (0..self.plan.batches.len()).map(|index| self.plan.derive_batch_id(name, index));
        let has_paid_row = || self.has_any_executed(ids.clone().collect());
        let is_started = match self.look_up_guards(name_guards.clone()).await? {
            GuardState::Started { .. } => true,
            // A recovery may have voided the guards, and its wallet could not restore them.
            GuardState::Absent => has_paid_row().await?,
            GuardState::Conflicting => false,
        };
        if !is_started {
            return refuse(PayoutError::UNKNOWN_PREDECESSOR);
        }
        let first_guards = self.plan.build_digest_guards(name, None);
        if self.look_up_guards(first_guards.clone()).await? != GuardState::Conflicting {
            return Ok(vec![name_guards, first_guards]);
        }
        // Its own predecessor is unknown, so only a paid row shows that it holds a position.
        match has_paid_row().await? {
            true => Ok(Vec::new()),
            false => refuse(PayoutError::UNPAID_PREDECESSOR),
        }
    }

    /// Executes the name's guards, and then each of `position_guards`. The wallet has a balance of
    /// `held_token`.
    pub(super) async fn execute_guards(
        &self,
        position_guards: &[Vec<Guard>],
        held_token: TokenId,
    ) -> Result<(), PayoutError> {
        let plan = &self.plan;
        if self.options.name.is_some() && !self.has_naming_marker().await? {
            // After a conflict, a concurrent payout of another token has recorded it.
            self.submit_guards(vec![plan.build_naming_marker(held_token)]).await?;
        }
        if !self.submit_guards(plan.build_name_guards(&plan.name)).await? {
            return Err(PayoutError::NameConflict(plan.name.clone()));
        }
        for guards in position_guards {
            if !self.submit_guards(guards.clone()).await? {
                return Err(PayoutError::RepeatedRows);
            }
        }
        Ok(())
    }

    pub(super) async fn execute_recovery_markers(
        &self,
        held_token: TokenId,
    ) -> Result<(), ApiError> {
        for marker in self.plan.build_recovery_markers(self.options.repeat_of.as_ref(), held_token)
        {
            // After a conflict, another run has recorded it with another token.
            self.submit_guards(vec![marker]).await?;
        }
        Ok(())
    }

    /// Takes the name and the position with the recovery markers alone. This reads the guards after
    /// its markers have executed, and a new payout reads the markers after its guards have executed,
    /// so at least one of the two sees the other.
    pub(super) async fn replace_guards(
        &self,
        position_guards: &[Vec<Guard>],
        held_token: TokenId,
    ) -> Result<(), PayoutError> {
        let plan = &self.plan;
        self.execute_recovery_markers(held_token).await?;
        if self.look_up_guards(plan.build_name_guards(&plan.name)).await? == GuardState::Conflicting
        {
            return Err(PayoutError::NameConflict(plan.name.clone()));
        }
        for guards in position_guards {
            if self.look_up_guards(guards.clone()).await? == GuardState::Conflicting {
                return Err(PayoutError::RepeatedRows);
            }
        }
        Ok(())
    }

    /// Returns `false` if one of them conflicts.
    pub(super) async fn submit_guards(&self, guards: Vec<Guard>) -> Result<bool, ApiError> {
        let submissions = guards.into_iter().map(|(id, action)| self.submit_action(id, action));
        match try_join_all(submissions).await {
            Err(error) if is_conflict(&error) => Ok(false),
            result => result.map(|_| true),
        }
    }
}
