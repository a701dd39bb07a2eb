//! Mutates a witness's fields, and recomputes its roots and signatures, so that verification gets
//! past the hashes to the rules behind them.

use std::collections::BTreeMap;

use buttonwood_merkle::log::{Frontier, MerkleLog, compute_root_from_proof};
use buttonwood_merkle::map::{MerkleMap, NoSource, PrunedMap, PrunedNode};
use buttonwood_protocol::*;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedMutRandom;

use crate::mutation::mutate_number;

const MAP_IS_IN_MEMORY: &str = "the whole map is in memory";

/// Signs checkpoints as an aggregator whose key has been rotated at most once.
pub struct CheckpointSigner {
    pub network: NetworkId,
    pub current_key: SecretKey,
    /// The retired key, and the log of the checkpoints that are pinned for it.
    pub retired: Option<(SecretKey, MerkleLog)>,
}

impl CheckpointSigner {
    /// Signs each checkpoint of `witness` with the key of its sequence, and adds retirement proofs.
    pub fn sign_checkpoints(&self, witness: &mut Witness) {
        witness.retirement_proofs.clear();
        for claims in &mut witness.input.claims {
            let checkpoint = claims.checkpoint.checkpoint;
            let mut key = &self.current_key;
            if let Some((retired_key, log)) = &self.retired
                && (1..=log.get_size()).contains(&checkpoint.sequence)
            {
                key = retired_key;
                witness.retirement_proofs.extend(log.prove(&[checkpoint.sequence - 1]));
            }
            claims.checkpoint = checkpoint.sign(self.network, key);
        }
    }
}

/// Sets each root above the claimed exits to the one that its proof implies, if it implies one.
pub fn recompute_claim_roots(witness: &mut Witness) {
    let destination = witness.previous.header.chain;
    for claims in &mut witness.input.claims {
        let mut header_leaves = Vec::new();
        for SourceClaims { leaf_index, is_over_quota, source, exits, exit_proof } in
            &mut claims.sources
        {
            let leaves = Vec::from_iter(exits.iter().map(|exit| {
                let index = exit.position.0.wrapping_sub(source.first_position.0);
                (index, exit.to_exit(source.chain, destination).compute_leaf_hash())
            }));
            let root = compute_root_from_proof(source.exit_count.into(), &leaves, exit_proof);
            source.epoch_exit_root = root.unwrap_or(source.epoch_exit_root);
            let leaf = hash_checkpoint_leaf(&source.compute_header_hash(), *is_over_quota);
            header_leaves.push((u64::from(*leaf_index), leaf));
        }
        let Checkpoint { header_count, headers_root, .. } = &mut claims.checkpoint.checkpoint;
        let root =
            compute_root_from_proof((*header_count).into(), &header_leaves, &claims.header_proof);
        *headers_root = root.unwrap_or(*headers_root);
    }
}

/// Sets the previous header's roots to those of the frontier and the pruned maps, and removes the
/// nodes that a successful execution does not visit.
pub fn recompute_state_roots(witness: &mut Witness) {
    let PrunedState { header, frontier, balances, nullifiers, exit_cursors } =
        &mut witness.previous;
    frontier.resize(header.height.0.count_ones() as usize, Hash::default());
    let peaks = Frontier::from_peaks(header.height.0, frontier.clone());
    header.exit_root = peaks.expect("there is one peak for each set bit").compute_root();
    let maps = [balances, nullifiers, exit_cursors].map(|map| MerkleMap::from_pruned(map));
    let [Ok(balances), Ok(nullifiers), Ok(exit_cursors)] = maps else { return };
    let mut maps = [balances, nullifiers, exit_cursors];
    [header.balance_root, header.nullifier_root, header.exit_cursor_root] =
        maps.each_mut().map(MerkleMap::compute_root);
    let mut state = ChainState::open(header.clone(), frontier.clone()).expect("exit_root is set");
    state.get_maps().into_iter().zip(maps).for_each(|(opened, map)| *opened = map);
    if let Ok((_, visited)) = state.execute(&witness.input, &NoSource) {
        witness.previous = visited;
    }
}

/// Replaces `pruned` with a complete map of its leaves, on which no operation is refused.
pub fn remove_hash_nodes(pruned: &mut PrunedMap) {
    let entries = BTreeMap::from_iter(pruned.nodes.iter().filter_map(|node| match *node {
        PrunedNode::Leaf { key, value } => Some((key, value)),
        _ => None,
    }));
    let mut map = MerkleMap::default();
    for (key, value) in &entries {
        map.put(*key, *value, &NoSource).expect(MAP_IS_IN_MEMORY);
    }
    map.start_recording();
    for key in entries.keys() {
        map.get(*key, &NoSource).expect(MAP_IS_IN_MEMORY);
    }
    *pruned = map.finish_recording();
}

/// Mutates one of the given integer fields.
macro_rules! mutate_one_of {
    ($random:expr, $($field:expr),+) => {{
        let mut remaining = $random.random_range(1..=[$(stringify!($field)),+].len());
        $(
            remaining = remaining.wrapping_sub(1);
            if remaining == 0 {
                $field = mutate_number(($field).into(), $random) as _;
            }
        )+
    }};
}

/// Repeats, removes or swaps items. Returns `None` if there are none.
fn mutate_list<T: Clone>(items: &mut Vec<T>, random: &mut StdRng) -> Option<()> {
    let last = items.len().checked_sub(1)?;
    let (first, second) = (random.random_range(0..=last), random.random_range(0..=last));
    match random.random_range(0..3) {
        0 => items.insert(second, items[first].clone()),
        1 => drop(items.remove(first)),
        _ => items.swap(first, second),
    }
    Some(())
}

fn mutate_payment(payment: &mut Payment, random: &mut StdRng) {
    let Payment { token, amount, claim_mode, reference, terms, .. } = payment;
    match (random.random_range(0..6), *claim_mode) {
        (0, ClaimMode::Automatic) => *claim_mode = ClaimMode::Manual,
        (0, ClaimMode::Manual) => *claim_mode = ClaimMode::Automatic,
        (1, _) => mutate_one_of!(random, token.issuer.0, token.index),
        (2, _) => *reference = reference.xor("é".parse().ok()),
        (3, _) => *terms = generate_terms(random),
        _ => mutate_one_of!(random, amount.0),
    }
}

fn generate_reason(random: &mut StdRng) -> ReturnReason {
    ReturnReason::ALL[random.random_range(0..ReturnReason::ALL.len())]
}

fn generate_terms(random: &mut StdRng) -> PaymentTerms {
    let number = Unaligned([0, u64::MAX][random.random_range(0..2)]);
    match random.random_range(0..4) {
        0 => PaymentTerms::Final,
        1 => PaymentTerms::Returnable,
        2 => PaymentTerms::Deadline { deadline_ms: number },
        _ => PaymentTerms::Return {
            original_position: Unaligned(Position(number.0)),
            reason: generate_reason(random),
        },
    }
}

fn mutate_returns(input: &mut EpochInput, random: &mut StdRng) -> Option<()> {
    let claim = input.claims.first()?.sources.first()?.exits.first()?;
    let (returns, reason) = (&mut input.extension.returns, generate_reason(random));
    match random.random_range(0..4) {
        0 => mutate_list(returns, random)?,
        1 => returns.choose_mut(random)?.reason = reason,
        2 => returns.push(ClaimReturn { claim_index: random.random_range(0..4), reason }),
        _ => {
            let deadline_ms = claim.payment.terms.get_deadline_ms()?;
            input.timestamp_ms = deadline_ms.saturating_add(random.random_range(0..2));
        }
    }
    Some(())
}

fn mutate_claims(claims: &mut CheckpointClaims, random: &mut StdRng) -> Option<()> {
    let Checkpoint { sequence, registry_version, header_count, time_ms, .. } =
        &mut claims.checkpoint.checkpoint;
    let SourceClaims { leaf_index, source, exits, .. } = claims.sources.choose_mut(random)?;
    let exit = exits.choose_mut(random)?;
    match random.random_range(0..10) {
        0 => mutate_one_of!(random, *sequence, registry_version.0, *header_count, *time_ms),
        1 => mutate_one_of!(random, *leaf_index, source.chain.0, source.exit_count),
        2 => mutate_payment(&mut exit.payment, random),
        3 => mutate_list(exits, random)?,
        4 => mutate_list(&mut claims.sources, random)?,
        5 | 6 => {
            // Moving the whole epoch keeps its multiproof valid.
            let last = exits.last()?.position.0;
            let offset = (mutate_number(last.into(), random) as u64).wrapping_sub(last);
            let positions =
                exits.iter_mut().flat_map(|exit| [&mut exit.position, &mut exit.range_start]);
            for position in positions.chain([&mut source.first_position]) {
                position.0 = position.0.wrapping_add(offset);
            }
        }
        7 => mutate_one_of!(random, exit.position.0),
        _ => mutate_one_of!(random, exit.range_start.0),
    }
    Some(())
}

fn mutate_map(map: &mut PrunedMap, random: &mut StdRng) -> Option<()> {
    match (random.random_range(0..6), map.nodes.choose_mut(random)?) {
        (0, _) => mutate_list(&mut map.nodes, random)?,
        (_, PrunedNode::Branch { split }) => mutate_one_of!(random, *split),
        (1, PrunedNode::Leaf { key, .. }) => mutate_one_of!(random, *key),
        (2, node) => *node = PrunedNode::Hash([1; 32]),
        (_, PrunedNode::Leaf { value, .. }) => mutate_one_of!(random, *value),
        (_, PrunedNode::Hash(_)) => return None,
    }
    Some(())
}

/// Returns `None` if `witness` lacks the part that was drawn.
fn mutate_field(witness: &mut Witness, random: &mut StdRng) -> Option<()> {
    let Witness {
        previous: PrunedState { header, balances, nullifiers, exit_cursors, .. },
        input,
        ..
    } = witness;
    match random.random_range(0..19) {
        0 => mutate_one_of!(random, header.chain.0, header.height.0, header.exit_count),
        1 => mutate_one_of!(random, header.first_position.0),
        2 => mutate_one_of!(
            random,
            header.timestamp_ms,
            header.registry_version.0,
            header.stored_height.0
        ),
        3 => mutate_one_of!(
            random,
            input.timestamp_ms,
            input.registry_version.0,
            input.stored_height.0
        ),
        4 => {
            mutate_one_of!(random, header.height.0);
            input.stored_height.0 =
                header.height.0.saturating_sub([0, 63, 64][random.random_range(0..3)]);
        }
        5 => mutate_payment(&mut input.withdrawals.choose_mut(random)?.payment, random),
        6 => mutate_one_of!(random, input.withdrawals.choose_mut(random)?.destination.0),
        7 => mutate_list(&mut input.withdrawals, random)?,
        8 | 9 => {
            let index = random.random_range(0..3);
            let [amount, cap] = [9, 9].map(|value| Amount(mutate_number(value, random)));
            input.token_operations.push(match random.random() {
                true => TokenOperation::Create { index, amount, cap },
                false => TokenOperation::Mint { index, amount },
            });
        }
        10 => mutate_list(&mut input.claims, random)?,
        11 => mutate_map(balances, random)?,
        12 => mutate_map(nullifiers, random)?,
        13 => mutate_map(exit_cursors, random)?,
        14 | 15 => mutate_returns(input, random)?,
        _ => mutate_claims(input.claims.choose_mut(random)?, random)?,
    }
    Some(())
}

/// Returns `witness` with one or two mutated fields, and with roots and signatures that fit them.
pub fn mutate_witness(
    witness: &Witness,
    signer: &CheckpointSigner,
    random: &mut StdRng,
) -> Witness {
    let mut witness = witness.clone();
    for _ in 0..random.random_range(1..=2) {
        while mutate_field(&mut witness, random).is_none() {}
    }
    if random.random_ratio(2, 3) {
        let PrunedState { balances, nullifiers, exit_cursors, .. } = &mut witness.previous;
        [balances, nullifiers, exit_cursors].into_iter().for_each(remove_hash_nodes);
    }
    recompute_claim_roots(&mut witness);
    signer.sign_checkpoints(&mut witness);
    // Without this step, the witness tests the rules on roots and unused nodes.
    if random.random_ratio(9, 10) {
        recompute_state_roots(&mut witness);
    }
    match random.random_range(0..30) {
        0 => witness.retirement_proofs.push(Vec::new()),
        1 => _ = mutate_list(&mut witness.retirement_proofs, random),
        _ => {}
    }
    witness
}
