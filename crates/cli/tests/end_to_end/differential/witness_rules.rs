//! One constructed violation of each rule of a witness, so that no rule's coverage depends on a random draw.

use buttonwood_fuzz::witness_mutation::{
    CheckpointSigner, recompute_claim_roots, recompute_state_roots, remove_hash_nodes,
};
use buttonwood_merkle::map::PrunedNode;
use buttonwood_protocol::testing::{TestNetwork, build_withdrawal, derive_key};
use buttonwood_protocol::*;

use super::cases::Cases;
use super::run_python_checker;

const BALANCE: u128 = 1_000;
const DEADLINE_MS: u64 = 1_800_000_060_000;

/// A part of the expected error, and the mutation that causes it.
type Violation = (&'static str, fn(&mut Witness));

/// Roots and signatures are recomputed after these.
const INPUT_VIOLATIONS: &[Violation] = &[
    ("has the return flag", |it| {
        let (original_position, reason) = (Unaligned(Position(0)), ReturnReason::Expired);
        it.input.withdrawals[0].payment.terms = PaymentTerms::Return { original_position, reason };
    }),
    ("order of claim_index", |it| it.input.extension.returns.extend_from_within(..)),
    ("absent or not returnable", |it| it.input.extension.returns[0].claim_index = 0),
    ("absent or not returnable", |it| it.input.extension.returns[0].claim_index = 9),
    ("returned as expired", |it| it.input.extension.returns[0].reason = ReturnReason::Expired),
    ("reason of a refund", |it| {
        it.input.extension.returns[0].reason = ReturnReason::RetiredDestination;
    }),
    ("credited after its deadline", |it| it.input.timestamp_ms = DEADLINE_MS + 1),
    ("that its contents have", |it| {
        it.input.extension.returns.clear();
        it.input.claims.truncate(1);
    }),
    ("is not known here yet", |it| it.input.registry_version = RegistryVersion(9)),
    ("does not list chain", |it| it.input.withdrawals[1].destination = ChainId(3)),
    ("is above 2^64 - 1", |it| *get_leaf_value(&mut it.previous.exit_cursors.nodes) = 1 << 64),
    ("is below that of the previous header", |it| it.input.timestamp_ms -= 1),
    ("below height", |it| it.input.stored_height.0 += 1),
    ("position would pass 2^64 - 1", |it| it.previous.header.first_position.0 = u64::MAX - 2),
    ("order of checkpoint sequence", |it| it.input.claims[1].checkpoint.checkpoint.sequence = 1),
    ("invalid range_start", |it| get_first_claim(it).range_start.0 += 1),
    ("not all unclaimed", |it| get_first_claim(it).range_start.0 -= 1),
    ("not sorted", |it| it.input.withdrawals.reverse()),
    ("its own chain", |it| it.input.withdrawals[0].destination = ChainId(0)),
    ("amount 0", |it| it.input.withdrawals[0].payment.amount = Amount(0)),
    ("withdraws more", |it| it.input.withdrawals[0].payment.amount = Amount(2 * BALANCE)),
    ("would pass 2^128 - 1", |it| get_first_claim(it).payment.amount = Amount(u128::MAX)),
    ("supply cap", |it| {
        let operation = TokenOperation::Create { index: 1, amount: Amount(2), cap: Amount(1) };
        it.input.token_operations.push(operation);
    }),
];

/// Nothing is recomputed after these. The first checkpoint has a retired key, and the second the current one.
const PROOF_VIOLATIONS: &[Violation] = &[
    ("of its previous header", |it| it.previous.header.balance_root[0] ^= 1),
    ("reached a pruned node", |it| {
        it.previous.balances.nodes = vec![PrunedNode::Hash(it.previous.header.balance_root)];
    }),
    ("does not visit", |it| it.input.withdrawals.clear()),
    ("not included in epoch", |it| get_first_claim(it).payment.recipient.0[0] ^= 1),
    ("not included in checkpoint", |it| it.input.claims[0].sources[0].is_over_quota = true),
    ("not signed by this network's aggregator", |it| {
        it.input.claims[1].checkpoint.checkpoint.time_ms += 1;
    }),
    ("no valid path to that key's pinned root", |it| it.retirement_proofs[0].push([0; 32])),
    ("has no path for it", |it| it.retirement_proofs.clear()),
    ("more retirement proofs", |it| it.retirement_proofs.push(Vec::new())),
];

fn get_first_claim(witness: &mut Witness) -> &mut ClaimedExit {
    &mut witness.input.claims[0].sources[0].exits[0]
}

fn get_leaf_value(nodes: &mut [PrunedNode]) -> &mut u128 {
    let mut values = nodes.iter_mut().filter_map(|node| match node {
        PrunedNode::Leaf { value, .. } => Some(value),
        _ => None,
    });
    values.next().unwrap()
}

/// Returns the second epoch of chain 0. It credits a final exit under a retired key, returns the next exit,
/// credits one with a deadline, and pays both other chains.
fn build_valid_witness(cases: &mut Cases) -> (Witness, CheckpointSigner) {
    let mut network =
        TestNetwork::from_version(3, Amount(BALANCE), Position(0), ProtocolVersion::V2);
    cases.add_genesis(&encode(&network.genesis));
    let withdrawals = vec![build_withdrawal(1, 1), build_withdrawal(2, 1)];
    let mut bundles = network.certify_withdrawals(1, vec![build_withdrawal(0, 5); 2]);
    let input = network.build_input(0, vec![bundles.remove(0)], withdrawals.clone());
    network.execute_epoch(0, input).unwrap();
    let mut input = network.build_input(0, bundles, withdrawals);

    let log = network.rotate_aggregator_key();
    cases.add_entry(&encode(&network.registry.get_entries_after(RegistryVersion(0))[0]));
    let deadline = PaymentTerms::Deadline { deadline_ms: Unaligned(DEADLINE_MS) };
    let returnable = [PaymentTerms::Returnable, deadline].map(|terms| {
        let mut withdrawal = build_withdrawal(0, 7);
        withdrawal.payment.terms = terms;
        withdrawal
    });
    let bundles = network.certify_withdrawals(1, returnable.into());
    input.claims.extend(network.build_input(0, bundles, Vec::new()).claims);
    input.registry_version = network.registry.get_version();
    input.extension.returns =
        vec![ClaimReturn { claim_index: 1, reason: ReturnReason::BelowMinimum }];
    let (_, mut witness) = network.execute_epoch(0, input).unwrap();
    let signer = CheckpointSigner {
        network: network.registry.get_network(),
        current_key: network.aggregator_key,
        retired: Some((derive_key("aggregator", 0), log)),
    };
    signer.sign_checkpoints(&mut witness);
    (witness, signer)
}

#[test]
fn the_python_checker_refuses_a_violation_of_each_rule() {
    let mut cases = Cases::default();
    let (valid, signer) = build_valid_witness(&mut cases);
    let recompute_proofs = |witness: &mut Witness| {
        let PrunedState { balances, nullifiers, exit_cursors, .. } = &mut witness.previous;
        [balances, nullifiers, exit_cursors].into_iter().for_each(remove_hash_nodes);
        recompute_claim_roots(witness);
        signer.sign_checkpoints(witness);
        recompute_state_roots(witness);
    };
    let mut recomputed = valid.clone();
    recompute_proofs(&mut recomputed);
    for witness in [&valid, &recomputed] {
        assert!(cases.add_witness(&encode(witness)).is_some());
    }
    let mut check_refusal = |cause: &str, bytes: &[u8]| {
        let count = cases.count_refusals(cause);
        cases.add_witness(bytes);
        assert_eq!(cases.count_refusals(cause), count + 1, "expected a refusal with {cause:?}");
    };
    check_refusal("malformed encoding", &[encode(&valid), vec![0]].concat());
    for (violations, needs_proofs) in [(INPUT_VIOLATIONS, true), (PROOF_VIOLATIONS, false)] {
        for (cause, mutate) in violations {
            let mut witness = valid.clone();
            mutate(&mut witness);
            if needs_proofs {
                recompute_proofs(&mut witness);
            }
            check_refusal(cause, &encode(&witness));
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    cases.compare_verdicts(&run_python_checker("verify-witnesses", &path, cases.text.as_bytes()));
}
