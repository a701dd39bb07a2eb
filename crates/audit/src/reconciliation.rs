//! Matches the credits of audited chains with their sources' exits, and sums each token's supply.
//!
//! A credit was proven under a certified header of its source. It is *matched* if the source's audit
//! has that same header: then it is exactly one of the audited exits, and the destination's nullifier
//! set shows that it was credited once.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_protocol::{ChainId, Height, Registry, RegistryVersion, TokenId};
use rayon::prelude::*;

use crate::flows::{Flows, widen_amount};

use crate::summary::find_registry_fork;
use crate::{AuditError, Flow, SavedAudit, Total, tables};

/// A later one is worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Balanced,
    /// No discrepancy was found, but a chain, or the epoch of a credit's exit, is not audited.
    Incomplete,
    Discrepancy,
}

/// The transfers of one token from one chain to another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RouteReport {
    /// `None` if the source is not audited.
    pub exits: Option<Flow>,
    pub is_destination_audited: bool,
    /// Whether either chain is one of [`Reconciliation::retired_key_chains`].
    pub has_retired_key: bool,
    pub matched: Flow,
    /// Credits under an epoch that the source's audit does not reach.
    pub unmatched: Flow,
    /// Credits under another header than the source's audit has at that height.
    pub conflicting: Flow,
    /// The exits that the source has refunded.
    pub refunded: Flow,
}

impl RouteReport {
    /// Returns the audited exits that are not credited, returned or refunded, if both ends are audited.
    pub fn compute_in_flight(&self) -> Option<Total> {
        let exits = self.exits.filter(|_| self.is_destination_audited)?;
        Some(exits.amount - self.matched.amount - self.refunded.amount)
    }

    pub fn compute_verdict(&self) -> Verdict {
        let exits = self.exits.unwrap_or_default();
        let mut settled = self.matched;
        settled += self.refunded;
        let is_overdrawn = settled.count > exits.count || settled.amount > exits.amount;
        if is_overdrawn || self.conflicting.count > 0 {
            Verdict::Discrepancy
        } else if self.unmatched.count > 0
            || self.has_retired_key
            || self.compute_in_flight().is_none()
        {
            Verdict::Incomplete
        } else {
            Verdict::Balanced
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SupplyReport {
    pub verdict: Verdict,
    /// `None` if the issuer is not audited.
    pub issued: Option<Total>,
    pub held: Total,
    pub in_flight: Total,
    pub sent_to_missing: Total,
    pub unmatched: Total,
    /// What sources have refunded so far. It is no part of the supply.
    pub refunded: Total,
    /// The part of `held`, `in_flight` and `sent_to_missing` that is on a retired chain, or on its way to or
    /// from one.
    pub stranded: Total,
}

impl SupplyReport {
    /// Returns what the chains that are not audited must have had at genesis, so 0 if there are none.
    pub fn compute_difference(&self) -> Option<Total> {
        Some(self.issued? + self.unmatched - self.held - self.in_flight - self.sent_to_missing)
    }
}

pub struct Reconciliation {
    pub verdict: Verdict,
    /// The latest version that any chain's audit has.
    pub registry: Registry,
    /// Those in `registry` that are not audited.
    pub missing_chains: Vec<ChainId>,
    /// Those that hold and have credited nothing, and so count as audited.
    empty_chains: Vec<ChainId>,
    /// The chains for which [`SavedAudit::find_unverified_rotation`] finds one.
    pub retired_key_chains: Vec<ChainId>,
    /// The audited sources of unmatched credits, each with the height that would match them all.
    pub required_heights: BTreeMap<ChainId, Height>,
    /// By source and destination: the first source height at which they hold different headers.
    pub forks: BTreeMap<(ChainId, ChainId), Height>,
    /// By destination, source and token.
    pub routes: BTreeMap<(ChainId, ChainId, TokenId), RouteReport>,
    pub supplies: BTreeMap<TokenId, SupplyReport>,
}

type Audits<'a> = BTreeMap<ChainId, &'a SavedAudit>;

/// Saves `audits`, which are of one or more distinct chains, and reconciles them.
pub fn reconcile_chains(audits: &mut [SavedAudit]) -> Result<Reconciliation, AuditError> {
    reconcile_with_unstarted(audits, &[])
}

/// Like [`reconcile_chains`], if the certified height of each of `unstarted_chains` was 0 under its
/// registry version. One that has been closed since, and was admitted after the genesis, needs no
/// audit, because its first header is empty.
pub fn reconcile_with_unstarted(
    audits: &mut [SavedAudit],
    unstarted_chains: &[(ChainId, RegistryVersion)],
) -> Result<Reconciliation, AuditError> {
    audits.iter_mut().try_for_each(SavedAudit::save_verified)?;
    let registry = merge_registries(audits)?;
    let audits = Audits::from_iter(audits.iter().map(|it| (it.get_summary().header.chain, it)));
    let is_empty = |chain: ChainId| {
        let is_unstarted = unstarted_chains.iter().any(|(other, version)| {
            *other == chain && registry.is_chain_closed_since(chain, *version)
        });
        let record = registry.get_chain(chain).filter(|_| is_unstarted);
        record.is_some_and(|record| record.admitted_version > RegistryVersion(0))
    };
    let chains = (0..registry.get_chain_count()).map(ChainId);
    let (empty_chains, missing_chains) =
        chains.filter(|chain| !audits.contains_key(chain)).partition(|chain| is_empty(*chain));
    let unverified =
        audits.iter().filter(|(_, it)| it.find_unverified_rotation(&registry).is_some());
    let mut result = Reconciliation {
        verdict: Verdict::Balanced,
        missing_chains,
        empty_chains,
        retired_key_chains: unverified.map(|(chain, _)| *chain).collect(),
        registry,
        required_heights: BTreeMap::new(),
        forks: BTreeMap::new(),
        routes: BTreeMap::new(),
        supplies: BTreeMap::new(),
    };
    let matches =
        audits.par_iter().map(|(chain, audit)| Ok((*chain, match_credits(audit, &audits)?)));
    for (destination, matches) in matches.collect::<Result<Vec<_>, AuditError>>()? {
        let CreditMatches { routes, forks, refunds } = matches;
        for ((source, token), route) in routes {
            let report = result.routes.entry((destination, source, token)).or_default();
            *report = RouteReport { refunded: report.refunded, ..route };
        }
        for ((retired, token), flow) in refunds {
            result.routes.entry((retired, destination, token)).or_default().refunded = flow;
        }
        result.forks.extend(forks.into_iter().map(|(source, it)| ((source, destination), it)));
    }
    result.add_exits(&audits);
    result.sum_supplies(&audits);
    let verdicts = result.supplies.values().map(|supply| supply.verdict);
    result.verdict = verdicts.fold(result.get_best_verdict(), Verdict::max);
    Ok(result)
}

fn merge_registries(audits: &[SavedAudit]) -> Result<Registry, AuditError> {
    let latest = audits.iter().max_by_key(|audit| audit.get_summary().registry_entries.len());
    let latest = latest.expect("there is at least one audit");
    let registry = latest.build_registry()?;
    for summary in audits.iter().map(SavedAudit::get_summary) {
        if summary.genesis != latest.get_summary().genesis {
            let (expected, found) = (registry.get_network(), summary.genesis.compute_network_id());
            return Err(AuditError::WrongNetwork { expected, found });
        }
        let entries = &latest.get_summary().registry_entries;
        if let Some(version) = find_registry_fork(&summary.registry_entries, entries) {
            return Err(AuditError::RegistryFork(version));
        }
    }
    Ok(registry)
}

/// One destination's part of a [`Reconciliation`].
#[derive(Default)]
struct CreditMatches {
    routes: BTreeMap<(ChainId, TokenId), RouteReport>,
    forks: BTreeMap<ChainId, Height>,
    /// Of its own exits.
    refunds: Flows,
}

fn match_credits(destination: &SavedAudit, audits: &Audits) -> Result<CreditMatches, AuditError> {
    let (mut matches, mut credit_count) = (CreditMatches::default(), 0);
    let mut readers = BTreeMap::<ChainId, tables::HeaderHashReader>::new();
    for group in tables::iterate_credit_groups(destination.get_store()) {
        let group = group?;
        let height = group.source_height;
        let source = audits.get(&group.source);
        let is_same_header = match source.filter(|it| height <= it.get_summary().header.height) {
            None => None,
            // The first header has no exits.
            Some(_) if height == Height(0) => Some(false),
            Some(source) => {
                let reader = readers.entry(group.source).or_default();
                let audited = reader.get_hash(source.get_store(), height)?.ok_or_else(|| {
                    AuditError::CorruptState(format!(
                        "epoch {height} of chain {} is missing",
                        group.source
                    ))
                })?;
                Some(audited == group.source_header_hash)
            }
        };
        if is_same_header == Some(false) {
            let first_height = matches.forks.entry(group.source).or_insert(height);
            *first_height = height.min(*first_height);
        }
        for (token, flow) in group.flows {
            credit_count += flow.count;
            let route = matches.routes.entry((group.source, token)).or_default();
            *match is_same_header {
                None => &mut route.unmatched,
                Some(true) => &mut route.matched,
                Some(false) => &mut route.conflicting,
            } += flow;
        }
    }
    let refunds = tables::sum_refunds(destination.get_store())?;
    credit_count += refunds.values().map(|flow| flow.count).sum::<u64>();
    matches.refunds = refunds;
    let expected = destination.get_summary().totals.claim_count;
    if credit_count != expected {
        let cause = format!("it holds {credit_count} of {expected} credits");
        return Err(AuditError::CorruptState(cause));
    }
    Ok(matches)
}

impl Reconciliation {
    /// Records that the latest epochs of the audited `chain` are missing. Its sums stay.
    pub fn add_missing_chain(&mut self, chain: ChainId) {
        if let Err(index) = self.missing_chains.binary_search(&chain) {
            self.missing_chains.insert(index, chain);
        }
        let verdicts = self.supplies.values_mut().map(|supply| &mut supply.verdict);
        verdicts.chain([&mut self.verdict]).for_each(|it| *it = Verdict::Incomplete.max(*it));
    }

    /// Any chain that is not audited may hold any token.
    fn get_best_verdict(&self) -> Verdict {
        let is_complete = self.missing_chains.is_empty() && self.retired_key_chains.is_empty();
        if is_complete { Verdict::Balanced } else { Verdict::Incomplete }
    }

    fn add_exits(&mut self, audits: &Audits) {
        for (chain, audit) in audits {
            for (&(destination, token), flow) in &audit.get_summary().exits {
                self.routes.entry((destination, *chain, token)).or_default().exits = Some(*flow);
            }
            for (source, latest) in &audit.get_summary().latest_sources {
                if audits
                    .get(source)
                    .is_some_and(|it| it.get_summary().header.height < latest.height)
                {
                    let required = self.required_heights.entry(*source).or_default();
                    *required = latest.height.max(*required);
                }
            }
        }
        for ((destination, source, _), route) in &mut self.routes {
            route.has_retired_key =
                [source, destination].iter().any(|chain| self.retired_key_chains.contains(chain));
            route.is_destination_audited =
                audits.contains_key(destination) || self.empty_chains.contains(destination);
            route.exits = audits.get(source).map(|_| route.exits.unwrap_or_default());
        }
    }

    fn sum_supplies(&mut self, audits: &Audits) {
        let mut tokens = BTreeSet::from_iter(self.routes.keys().map(|(_, _, token)| *token));
        for (&issuer, audit) in audits {
            let holdings = audit.get_holdings();
            tokens.extend(holdings.sums.keys());
            tokens.extend(holdings.supplies.keys().map(|&index| TokenId { issuer, index }));
        }
        let mut supplies = BTreeMap::from_iter(tokens.into_iter().map(|token| {
            let issued = audits.get(&token.issuer).map(|issuer| {
                let supply = issuer.get_holdings().supplies.get(&token.index);
                supply.map_or(Total::ZERO, |supply| widen_amount(supply.issued))
            });
            let [held, in_flight, sent_to_missing, unmatched, refunded, stranded] =
                [Total::ZERO; 6];
            let verdict = self.get_best_verdict();
            (
                token,
                SupplyReport {
                    verdict,
                    issued,
                    held,
                    in_flight,
                    sent_to_missing,
                    unmatched,
                    refunded,
                    stranded,
                },
            )
        }));
        const IS_LISTED: &str = "every token has a report";
        for (chain, audit) in audits {
            for (token, sum) in &audit.get_holdings().sums {
                let supply = supplies.get_mut(token).expect(IS_LISTED);
                supply.held += widen_amount(*sum);
                if self.registry.is_chain_retired(*chain) {
                    supply.stranded += widen_amount(*sum);
                }
            }
        }
        for ((destination, source, token), route) in &self.routes {
            let supply = supplies.get_mut(token).expect(IS_LISTED);
            supply.verdict = supply.verdict.max(route.compute_verdict());
            supply.unmatched += route.unmatched.amount;
            supply.refunded += route.refunded.amount;
            let (sum, unsettled) = match route.compute_in_flight() {
                Some(in_flight) => (&mut supply.in_flight, in_flight),
                None => (
                    &mut supply.sent_to_missing,
                    route.exits.unwrap_or_default().amount - route.refunded.amount,
                ),
            };
            *sum += unsettled;
            if [source, destination].iter().any(|chain| self.registry.is_chain_retired(**chain)) {
                supply.stranded += unsettled;
            }
        }
        for supply in supplies.values_mut() {
            let is_complete = self.missing_chains.is_empty();
            supply.verdict = match supply.compute_difference() {
                None => supply.verdict.max(Verdict::Incomplete),
                Some(difference) if difference < 0 || (is_complete && difference > 0) => {
                    Verdict::Discrepancy
                }
                Some(_) => supply.verdict,
            };
        }
        self.supplies = supplies;
    }
}
