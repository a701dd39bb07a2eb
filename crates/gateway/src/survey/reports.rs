//! Decides which chains a survey asks for their report, and keeps the reports that have a problem.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_messages::health::{DeliveryReport, DeliverySurvey, LatePair};
use buttonwood_protocol::ChainId;

/// Each survey asks this many chains in turn, which finds those that do not serve this gateway.
const SWEEP_CHAIN_COUNT: usize = 50;
/// It also asks up to this many of those that have a problem, in turn.
const MAX_PROBLEM_CHAINS: usize = 200;

#[derive(Default)]
pub struct Reports {
    /// `None` for a chain that did not answer.
    problems: BTreeMap<ChainId, Option<DeliveryReport>>,
    /// The chains that have announced a problem since they were last asked.
    announced: BTreeSet<ChainId>,
    next_swept_chain: u32,
    next_problem_chain: u32,
}

impl Reports {
    pub fn add_problem_chains(&mut self, chains: impl IntoIterator<Item = ChainId>) {
        self.announced.extend(chains);
    }

    pub fn select_chains(
        &mut self,
        chain_count: u32,
        is_surveyed: impl Fn(ChainId) -> bool + Copy,
    ) -> BTreeSet<ChainId> {
        self.problems.retain(|chain, _| is_surveyed(*chain));
        self.announced.retain(|chain| is_surveyed(*chain));
        let has_problem =
            |chain| self.problems.contains_key(&chain) || self.announced.contains(&chain);
        let select_next = |next: &mut u32, limit, is_selected: &dyn Fn(ChainId) -> bool| {
            let chains = (*next..chain_count).chain(0..chain_count.min(*next)).map(ChainId);
            let chains = Vec::from_iter(chains.filter(|chain| is_selected(*chain)).take(limit));
            *next = chains.last().map_or(*next, |chain| chain.0 + 1);
            chains
        };
        let swept = select_next(&mut self.next_swept_chain, SWEEP_CHAIN_COUNT, &is_surveyed);
        let suspected = select_next(&mut self.next_problem_chain, MAX_PROBLEM_CHAINS, &has_problem);
        swept.into_iter().chain(suspected).collect()
    }

    pub fn record_report(
        &mut self,
        chain: ChainId,
        mut report: Option<DeliveryReport>,
        is_surveyed: impl Fn(ChainId) -> bool,
    ) {
        self.announced.remove(&chain);
        if let Some(DeliveryReport { late_pairs, .. }) = &mut report {
            late_pairs.retain(|pair| pair.destination != chain && is_surveyed(pair.destination));
            late_pairs.sort_by_key(|pair| pair.destination);
            late_pairs.dedup_by_key(|pair| pair.destination);
            late_pairs.shrink_to_fit();
        }
        match report == Some(DeliveryReport::default()) {
            true => self.problems.remove(&chain),
            false => self.problems.insert(chain, report),
        };
    }

    /// Returns a survey without undelivered exits.
    pub fn build_survey(&self) -> DeliverySurvey {
        let list_chains = |is_listed: fn(Option<&DeliveryReport>) -> bool| {
            let problems = self.problems.iter().filter(|(_, report)| is_listed(report.as_ref()));
            problems.map(|(chain, _)| *chain).collect()
        };
        DeliverySurvey {
            undelivered_exits: Vec::new(),
            unreachable_chains: list_chains(|it| it.is_none()),
            chains_without_relayer: list_chains(|it| it.is_some_and(|it| it.lacks_relayer)),
            chains_with_failing_store: list_chains(|it| {
                it.is_some_and(|it| it.is_object_store_failing)
            }),
        }
    }

    /// Leaves out those whose destination did not answer, which would only delay the survey.
    pub fn iterate_late_pairs(&self) -> impl Iterator<Item = (ChainId, LatePair)> {
        let pairs = self.problems.iter().flat_map(|(source, report)| {
            report.iter().flat_map(|report| &report.late_pairs).map(|pair| (*source, *pair))
        });
        pairs.filter(|(_, pair)| self.problems.get(&pair.destination) != Some(&None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chain_with_a_problem_is_asked_in_each_survey_and_every_other_in_turn() {
        let (mut reports, mut counts) = (Reports::default(), vec![0; 4_000]);
        reports.add_problem_chains([ChainId(3_999)]);
        for _ in 0..80 {
            let chains = reports.select_chains(4_000, |_| true);
            assert!(chains.len() <= SWEEP_CHAIN_COUNT + 1);
            for chain in chains {
                counts[chain.0 as usize] += 1;
                let report =
                    DeliveryReport { lacks_relayer: chain.0 == 3_999, ..Default::default() };
                reports.record_report(chain, Some(report), |_| true);
            }
            assert_eq!(reports.build_survey().chains_without_relayer, [ChainId(3_999)]);
        }
        assert_eq!((counts.pop(), counts), (Some(80), vec![1; 3_999]));
    }
}
