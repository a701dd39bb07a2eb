//! Reconciles honest networks at any heights, and networks whose operator or aggregator lies.

use buttonwood_audit::{Reconciliation, Total, Verdict, reconcile_chains};
use buttonwood_protocol::testing::TOKEN;
use buttonwood_protocol::*;
use tempfile::tempdir;

use crate::network::{Network, build_withdrawal, continue_audit, get_wallet};

const NEW_TOKEN: TokenId = TokenId { issuer: ChainId(2), index: 5 };

fn reconcile_exports(exports: &[Vec<u8>]) -> Reconciliation {
    let directory = tempdir().unwrap();
    let audits = exports.iter().map(|export| continue_audit(directory.path(), export).unwrap());
    reconcile_chains(&mut Vec::from_iter(audits)).unwrap()
}

/// Returns `issued`, `held`, `in_flight`, `sent_to_missing` and `unmatched`.
fn get_figures(result: &Reconciliation, token: TokenId) -> [i128; 5] {
    let supply = &result.supplies[&token];
    [
        supply.issued.unwrap(),
        supply.held,
        supply.in_flight,
        supply.sent_to_missing,
        supply.unmatched,
    ]
    .map(Total::as_i128)
}

fn build_issue(operation: TokenOperation) -> Action {
    Action::Issue { recipient: get_wallet(), operation }
}

/// Chain 2 is admitted, creates a token and mints more. Each chain ends at height 2.
fn build_network() -> Network {
    let mut network = Network::new(2, 100);
    network.admit_chain();
    let withdrawals =
        [(1, 10), (1, 7), (2, 20)].map(|(to, amount)| build_withdrawal(to, TOKEN, amount));
    let from_0 = network.append_epoch(0, &[], &withdrawals);
    let create = TokenOperation::Create { index: 5, amount: Amount(40), cap: Amount(99) };
    network.append_epoch(2, &from_0[2..], &[build_issue(create)]);
    // The exit of 10 stays unclaimed.
    let from_1 = network.append_epoch(1, &from_0[1..2], &[build_withdrawal(0, TOKEN, 105)]);
    let mint = build_issue(TokenOperation::Mint { index: 5, amount: Amount(30) });
    let from_2 = network.append_epoch(2, &[], &[mint, build_withdrawal(1, NEW_TOKEN, 60)]);
    network.append_epoch(0, &from_1, &[]);
    network.append_epoch(1, &from_2, &[build_withdrawal(0, NEW_TOKEN, 1)]);
    network
}

#[test]
fn complete_exports_balance_with_their_transfers_in_flight() {
    let network = build_network();
    let result = reconcile_exports(&[0, 1, 2].map(|chain| network.export_chain(chain)));
    assert_eq!(result.verdict, Verdict::Balanced);
    assert_eq!(get_figures(&result, TOKEN), [200, 190, 10, 0, 0]);
    assert_eq!(get_figures(&result, NEW_TOKEN), [70, 69, 1, 0, 0]);
    let route = &result.routes[&(ChainId(1), ChainId(0), TOKEN)];
    assert_eq!((route.exits.unwrap().count, route.matched.count), (2, 1));
    assert_eq!((route.matched.amount, route.compute_in_flight()), (7.into(), Some(10.into())));
}

#[test]
fn honest_exports_of_any_heights_balance_exactly_when_they_cover_every_credit() {
    let network = build_network();
    let choices = [None, Some(0), Some(1), Some(2)];
    for index in 1..64 {
        let heights = [index % 4, index / 4 % 4, index / 16].map(|index| choices[index]);
        let exports = heights.iter().enumerate();
        let exports =
            exports.filter_map(|(chain, height)| Some(network.export_range(chain, 0..(*height)?)));
        let result = reconcile_exports(&Vec::from_iter(exports));
        // Each is a destination and its height, then the source and height of an exit it credits.
        let credits = [(2, 1, 0, 1), (1, 1, 0, 1), (0, 2, 1, 1), (1, 2, 2, 2)];
        let is_covered = heights.iter().all(Option::is_some)
            && credits.iter().all(|&(destination, height, source, source_height)| {
                heights[destination] < Some(height) || heights[source] >= Some(source_height)
            });
        let expected = if is_covered { Verdict::Balanced } else { Verdict::Incomplete };
        assert_eq!(result.verdict, expected, "{heights:?}");
        if heights.iter().all(Option::is_some) {
            assert_eq!(result.required_heights.is_empty(), is_covered);
            assert!(result.supplies.values().all(|it| it.compute_difference() == Some(0.into())));
        }
    }
}

#[test]
fn credit_beyond_its_source_and_a_missing_chain_are_itemized() {
    let network = build_network();
    let [first, second] = [0, 1].map(|chain| network.export_chain(chain));
    let result = reconcile_exports(&[first.clone(), second.clone(), network.export_range(2, 0..1)]);
    assert_eq!(get_figures(&result, NEW_TOKEN), [40, 99, 1, 0, 60]);
    assert_eq!(result.required_heights, [(ChainId(2), Height(2))].into());
    assert_eq!(result.supplies[&TOKEN].verdict, Verdict::Balanced);

    // Only the later export knows that chain 2 exists.
    let result = reconcile_exports(&[Network::new(2, 100).export_chain(1), first]);
    assert_eq!(result.missing_chains, [ChainId(2)]);
    assert_eq!(get_figures(&result, TOKEN), [200, 268, 17, 20, 105]);
}

#[test]
fn sums_of_transfers_may_pass_the_largest_amount() {
    let (mut network, half) = (Network::new(2, u128::MAX / 2), u128::MAX / 2);
    let mut claims = Vec::new();
    for chain in [0, 1].repeat(4) {
        claims = network.append_epoch(chain, &claims, &[build_withdrawal(1 - chain, TOKEN, half)]);
    }
    let result = reconcile_exports(&[0, 1].map(|chain| network.export_chain(chain)));
    assert_eq!(result.verdict, Verdict::Balanced);
    assert_eq!(
        result.routes[&(ChainId(1), ChainId(0), TOKEN)].matched.amount,
        Total::from(half) * 4
    );
}

#[test]
fn credit_from_a_forked_source_is_a_discrepancy_even_if_the_sums_agree() {
    let (mut network, mut fork) = (Network::new(3, 100), Network::new(3, 100));
    let claims = network.append_epoch(0, &[], &[build_withdrawal(1, TOKEN, 10)]);
    network.append_epoch(1, &claims, &[]);
    fork.next_transfer_id = 77;
    fork.append_epoch(0, &[], &[build_withdrawal(1, TOKEN, 10)]);
    let exports = [fork.export_chain(0), network.export_chain(1), network.export_chain(2)];
    for exports in [&exports[..], &exports[..2]] {
        let result = reconcile_exports(exports);
        assert_eq!(result.verdict, Verdict::Discrepancy);
        assert_eq!(result.forks, [((ChainId(0), ChainId(1)), Height(1))].into());
    }
}

#[test]
fn genesis_that_allocates_more_or_less_than_is_issued_is_a_discrepancy() {
    // The three chains hold 300.
    for (issued, without_one_chain) in
        [(199, Verdict::Discrepancy), (299, Verdict::Incomplete), (301, Verdict::Incomplete)]
    {
        let mut network = Network::new(3, 100);
        let inner = &mut network.inner;
        inner.chain_geneses[0].tokens[0].supply =
            TokenSupply { issued: Amount(issued), cap: Amount(999) };
        let state = inner.chain_geneses[0].build_state().unwrap();
        inner.genesis.chains[0].first_header = state.get_header().clone();
        let exports = [0, 1, 2].map(|chain| network.export_chain(chain));
        let result = reconcile_exports(&exports);
        assert_eq!(result.verdict, Verdict::Discrepancy);
        assert_eq!(result.supplies[&TOKEN].compute_difference(), Some(Total::from(issued) - 300));
        assert_eq!(reconcile_exports(&exports[..2]).verdict, without_one_chain);
    }
}
