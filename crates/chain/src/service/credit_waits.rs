//! Answers a wait for credits from the epochs that are certified while it waits, or were before.

use buttonwood_messages::chain::PolicyHold;
use buttonwood_messages::credit_waits::{
    MAX_CREDIT_WAIT, MAX_WAITED_EXITS, WaitForCredits, WaitMode, WaitOutcome,
};
use buttonwood_messages::{ApiError, check_length};
use buttonwood_protocol::Exit;
use tokio::time::{Instant, timeout_at};

use super::Call;
use crate::epoch_store::MAX_READ_LOOKUPS;
use crate::sequencer::find_policy_hold;
use crate::state::tables::{self, ItemLocation};

impl Call<'_> {
    pub(super) async fn wait_for_credits(
        &self,
        WaitForCredits { exits, mode }: WaitForCredits,
    ) -> Result<Vec<(u16, WaitOutcome)>, ApiError> {
        check_length("exits", exits.len(), MAX_WAITED_EXITS)?;
        if mode == WaitMode::LinearizableRead {
            // Boxed, because this rare path would otherwise enlarge every wait's future.
            return Box::pin(self.read_outcomes(&exits)).await;
        }
        let deadline = self.deadline.min(Instant::now() + MAX_CREDIT_WAIT);
        let committed_height = self.epochs.get_certification().get_committed_height();
        // Registered before the look-up, so that each certified credit is in one of the two.
        let mut wait = self.epochs.credit_waits.register_exits(&exits);
        let mut locations = self.find_credits(&exits).await?;
        let certified_height = self.epochs.get_certified_height();
        let held_indexes = match mode == WaitMode::UntilClaimedOrHeld {
            true => self.list_held_exits(&exits, &locations).await?,
            false => Vec::new(),
        };
        for location in &mut locations {
            location.take_if(|location| location.height > certified_height);
        }
        let mut credit = match held_indexes.is_empty() && locations.iter().all(Option::is_none) {
            true => timeout_at(deadline, wait.credits.recv()).await.ok().flatten(),
            false => None,
        };
        self.sequencer.call_gate.wait_for_turn(self.client).await;
        while let Some((index, location)) = credit.take().or_else(|| wait.credits.try_recv().ok()) {
            locations[index] = Some(location);
        }
        drop(wait);
        // A later epoch's certificate was requested after this call, so it follows every key rotation.
        if locations.iter().flatten().any(|location| location.height <= committed_height) {
            Box::pin(self.confirm_registry()).await?;
        }
        let held_indexes = held_indexes.into_iter().filter(|index| locations[*index].is_none());
        let mut outcomes = Vec::from_iter(held_indexes.map(|it| (it as u16, WaitOutcome::Held)));
        let failure = self.add_claim_outcomes(locations, &mut outcomes).await?;
        // An unreadable epoch fails the call only once no other exit has an outcome.
        failure.filter(|_| outcomes.is_empty()).map_or(Ok(outcomes), Err)
    }

    /// See [`WaitMode::LinearizableRead`].
    async fn read_outcomes(&self, exits: &[Exit]) -> Result<Vec<(u16, WaitOutcome)>, ApiError> {
        self.confirm_recency().await?;
        let mut locations = self.find_credits(exits).await?;
        let max_height = locations.iter().flatten().map(|location| location.height).max();
        let certified_height = match max_height > Some(self.epochs.get_certified_height()) {
            true => self.confirm_certified_height().await?,
            false => self.epochs.get_certified_height(),
        };
        for location in &mut locations {
            location.take_if(|location| location.height > certified_height);
        }
        let mut outcomes = Vec::new();
        self.add_claim_outcomes(locations, &mut outcomes).await?.map_or(Ok(outcomes), Err)
    }

    /// Adds the outcome at each of `locations`, which are certified. Returns the error of an unreadable one.
    async fn add_claim_outcomes(
        &self,
        locations: Vec<Option<ItemLocation>>,
        outcomes: &mut Vec<(u16, WaitOutcome)>,
    ) -> Result<Option<ApiError>, ApiError> {
        let (indexes, items): (Vec<_>, _) = (0..)
            .zip(locations)
            .filter_map(|(index, location)| Some((index, Ok((location?, ())))))
            .unzip();
        let receipts = self.build_receipts(items, |epoch, certificate, index, ()| {
            epoch.build_claim_receipt(index, certificate)
        });
        let mut failure = None;
        for (index, receipt) in indexes.into_iter().zip(Box::pin(receipts).await?) {
            match receipt {
                Ok(receipt) => outcomes.push((index, WaitOutcome::Credited(receipt))),
                Err(ApiError { return_receipt: Some(receipt), .. }) => {
                    outcomes.push((index, WaitOutcome::Returned(receipt)))
                }
                Err(error) => failure = Some(error),
            }
        }
        Ok(failure)
    }

    /// Returns where the applied state has each exit's position credited.
    pub(super) async fn find_credits(
        &self,
        exits: &[Exit],
    ) -> Result<Vec<Option<ItemLocation>>, ApiError> {
        let mut locations = Vec::with_capacity(exits.len());
        for exits in exits.chunks(MAX_READ_LOOKUPS).map(<[_]>::to_vec) {
            let found = self.epochs.read_snapshot(self.client, exits.len(), move |state| {
                let mut found = Vec::with_capacity(exits.len());
                for run in exits.chunk_by(|left, right| left.source == right.source) {
                    let positions = Vec::from_iter(run.iter().map(|exit| exit.position));
                    found.append(&mut tables::find_claims(&state.view, run[0].source, &positions)?);
                }
                Ok(found)
            });
            locations.append(&mut found.await?);
        }
        Ok(locations)
    }

    /// Lists the indexes of the exits without a location that the policy neither credits nor returns.
    async fn list_held_exits(
        &self,
        exits: &[Exit],
        locations: &[Option<ItemLocation>],
    ) -> Result<Vec<usize>, ApiError> {
        let indexes = Vec::from_iter((0..exits.len()).filter(|index| locations[*index].is_none()));
        let unclaimed = Vec::from_iter(indexes.iter().map(|index| exits[*index]));
        self.confirm_token_listings(&unclaimed).await?;
        let (current, registry) =
            (self.sequencer.get_policy(), self.sequencer.chain.context.registry.get());
        let is_held = |index: &usize| {
            let Exit { source, payment, .. } = &exits[*index];
            match find_policy_hold(&current.policy, &registry, *source, payment) {
                None => false,
                Some(PolicyHold::BlockedSource(_)) => true,
                Some(_) => !payment.terms.is_returnable() || current.is_placeholder,
            }
        };
        Ok(indexes.into_iter().filter(is_held).collect())
    }
}
