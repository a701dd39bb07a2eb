//! Outflow limits: for one token of one chain, a token bucket over header time that withdrawals
//! drain and credits refill.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Amount, Output, Payment, TokenId};

const MS_PER_SECOND: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutflowLimit {
    pub capacity: Amount,
    pub refill_per_second: Amount,
}

/// What a bucket held after the last epoch that listed its limit. A bucket without one is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutflowLevel {
    pub amount: Amount,
    pub updated_at_ms: u64,
}

/// The sums of one epoch's credits and withdrawals of one token.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TokenFlow {
    pub credited: Amount,
    pub withdrawn: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutflowError {
    #[error(
        "the withdrawal takes {required} of token {token}, but the chain's outflow limit has the \
         capacity {capacity}"
    )]
    CapacityExceeded { token: TokenId, required: Amount, capacity: Amount },
    #[error(
        "the withdrawal takes {required} of token {token}, but the chain's outflow limit allows \
         {available} now, and refills by {refill_per_second} a second"
    )]
    LevelExceeded { token: TokenId, required: Amount, available: Amount, refill_per_second: Amount },
}

impl OutflowLimit {
    /// Returns what the bucket holds at `timestamp_ms`.
    pub fn compute_available(&self, level: Option<OutflowLevel>, timestamp_ms: u64) -> Amount {
        let Some(OutflowLevel { amount, updated_at_ms }) = level else { return self.capacity };
        let refill = self.compute_refill(updated_at_ms, timestamp_ms.max(updated_at_ms));
        Amount(amount.0.saturating_add(refill)).min(self.capacity)
    }

    /// Returns `floor(rate * end_ms / 1000) - floor(rate * start_ms / 1000)`, at most `u128::MAX`. Rounding
    /// each time, and not their difference, loses nothing between epochs that are close together.
    fn compute_refill(&self, start_ms: u64, end_ms: u64) -> u128 {
        let (rate, unit) = (self.refill_per_second.0, u128::from(MS_PER_SECOND));
        let [start_part, end_part] = [start_ms, end_ms].map(|time_ms| {
            let fraction_ms = u128::from(time_ms % MS_PER_SECOND);
            rate / unit * fraction_ms + rate % unit * fraction_ms / unit
        });
        match u128::from(end_ms / MS_PER_SECOND - start_ms / MS_PER_SECOND).checked_sub(1) {
            None => end_part - start_part,
            Some(whole_seconds) => rate
                .saturating_mul(whole_seconds)
                .saturating_add(rate - start_part)
                .saturating_add(end_part),
        }
    }

    /// Returns what an epoch with `flow` may still withdraw, or `None` if it exceeds the limit.
    fn compute_remainder(
        &self,
        level: Option<OutflowLevel>,
        flow: TokenFlow,
        timestamp_ms: u64,
    ) -> Option<Amount> {
        let available = self.compute_available(level, timestamp_ms);
        match flow.withdrawn.checked_sub(flow.credited) {
            Some(net_outflow) => available.checked_sub(net_outflow),
            None => Some(Amount(available.0.saturating_add(flow.credited.0 - flow.withdrawn.0))),
        }
    }

    /// Returns the level after an epoch with `flow`, or `None` if that exceeds the limit.
    pub(crate) fn apply_flow(
        &self,
        level: Option<OutflowLevel>,
        flow: TokenFlow,
        timestamp_ms: u64,
    ) -> Option<OutflowLevel> {
        let amount = self.compute_remainder(level, flow, timestamp_ms)?.min(self.capacity);
        Some(OutflowLevel { amount, updated_at_ms: timestamp_ms })
    }
}

/// Keeps consecutive epochs within their chain's limits while they are built. What it admits stays
/// within the limits if the epoch's timestamp rises or credits are added.
#[derive(Default)]
pub struct OutflowTracker {
    limits: BTreeMap<TokenId, OutflowLimit>,
    /// After the previous epoch.
    levels: BTreeMap<TokenId, OutflowLevel>,
    /// Of the limited tokens in the current epoch.
    flows: BTreeMap<TokenId, TokenFlow>,
}

impl OutflowTracker {
    pub fn new(levels: BTreeMap<TokenId, OutflowLevel>) -> Self {
        Self { levels, ..Self::default() }
    }

    /// # Panics
    /// If the current epoch has a flow under the previous limits.
    pub fn set_limits(&mut self, limits: BTreeMap<TokenId, OutflowLimit>) {
        assert!(self.flows.is_empty(), "an epoch has one set of limits");
        self.limits = limits;
    }

    pub fn get_limit_count(&self) -> usize {
        self.limits.len()
    }

    #[inline]
    pub fn add_credit(&mut self, payment: &Payment) {
        if self.limits.contains_key(&payment.token) {
            let credited = &mut self.flows.entry(payment.token).or_default().credited;
            credited.0 = credited.0.saturating_add(payment.amount.0);
        }
    }

    /// Checks one withdrawal for an epoch with at least `timestamp_ms`. A capacity's error precedes a level's.
    #[inline]
    pub fn check_outputs(&self, outputs: &[Output], timestamp_ms: u64) -> Result<(), OutflowError> {
        if self.limits.is_empty() {
            return Ok(());
        }
        let mut sums = BTreeMap::<TokenId, Amount>::new();
        for output in outputs.iter().filter(|output| self.limits.contains_key(&output.token)) {
            let sum = sums.entry(output.token).or_default();
            sum.0 = sum.0.saturating_add(output.amount.0);
        }
        let mut result = Ok(());
        for (token, required) in sums {
            let limit @ OutflowLimit { capacity, refill_per_second } = self.limits[&token];
            if required > capacity {
                return Err(OutflowError::CapacityExceeded { token, required, capacity });
            }
            let flow = self.flows.get(&token).copied().unwrap_or_default();
            let remainder =
                limit.compute_remainder(self.levels.get(&token).copied(), flow, timestamp_ms);
            let available = remainder.unwrap_or_default();
            if required > available {
                let error =
                    OutflowError::LevelExceeded { token, required, available, refill_per_second };
                result = result.and(Err(error));
            }
        }
        result
    }

    /// Adds a withdrawal that [`Self::check_outputs`] and the ledger have accepted.
    #[inline]
    pub fn add_outputs(&mut self, outputs: &[Output]) {
        for output in outputs.iter().filter(|output| self.limits.contains_key(&output.token)) {
            let withdrawn = &mut self.flows.entry(output.token).or_default().withdrawn;
            withdrawn.0 = withdrawn.0.saturating_add(output.amount.0);
        }
    }

    /// Ends the current epoch, and returns the limits that its input lists.
    pub fn finish_epoch(&mut self, timestamp_ms: u64) -> Vec<(TokenId, OutflowLimit)> {
        Vec::from_iter(std::mem::take(&mut self.flows).into_iter().map(|(token, flow)| {
            let limit = self.limits[&token];
            let level = limit.apply_flow(self.levels.get(&token).copied(), flow, timestamp_ms);
            self.levels.insert(token, level.expect("each withdrawal was checked"));
            (token, limit)
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_limit(capacity: u128, refill_per_second: u128) -> OutflowLimit {
        OutflowLimit { capacity: Amount(capacity), refill_per_second: Amount(refill_per_second) }
    }

    #[test]
    fn an_epoch_every_millisecond_loses_no_refill() {
        let limit = build_limit(100, 3);
        let mut level = OutflowLevel { amount: Amount::ZERO, updated_at_ms: 500 };
        for time_ms in 501..=10_500 {
            level = limit.apply_flow(Some(level), TokenFlow::default(), time_ms).unwrap();
        }
        assert_eq!(level.amount, Amount(30));
    }

    #[test]
    fn refill_equals_the_exact_formula_and_saturates() {
        let times_ms = [0, 1, 999, 1_000, 1_001, 2_500, 86_400_123, u64::MAX];
        for rate in [0, 1, 7, 999, 1_000, 1_001, 123_456_789, u64::MAX.into()] {
            for (index, &start_ms) in times_ms.iter().enumerate() {
                for &end_ms in &times_ms[index..] {
                    let [start, end] = [start_ms, end_ms].map(|it| rate * u128::from(it) / 1_000);
                    assert_eq!(build_limit(0, rate).compute_refill(start_ms, end_ms), end - start);
                }
            }
        }
        let limit = build_limit(u128::MAX, u128::MAX);
        assert_eq!(limit.compute_refill(0, 500), u128::MAX / 2);
        assert_eq!(limit.compute_refill(0, 1_000), u128::MAX);
        assert_eq!(limit.compute_refill(999, u64::MAX), u128::MAX);
    }
}
