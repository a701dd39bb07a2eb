//! The Merkle log against `ct-merkle`, an independent implementation of RFC 6962.

use std::collections::BTreeSet;

use buttonwood_merkle::Hash;
use buttonwood_merkle::log::{
    Frontier, GroupedLog, MerkleLog, PartialLog, ProofError, ProvenLog, compute_root,
    compute_root_from_proof, compute_subtree_hash, hash_leaf, hash_node, list_proof_subtrees,
    merge_proofs,
};
use ct_merkle::mem_backed_tree::MemoryBackedTree;
use proptest::prelude::*;
use sha2::Sha256;

fn build_leaves(size: u64) -> Vec<Hash> {
    (0..size).map(|index| hash_leaf(&index.to_le_bytes())).collect()
}

fn pair_with_leaves(indexes: &[u64], leaves: &[Hash]) -> Vec<(u64, Hash)> {
    indexes.iter().map(|index| (*index, leaves[*index as usize])).collect()
}

fn generate_indexes() -> impl Strategy<Value = (u64, Vec<u64>)> {
    (1..200u64).prop_flat_map(|size| {
        let indexes = prop::collection::btree_set(0..size, 1..=size.min(30) as usize);
        (Just(size), indexes.prop_map(Vec::from_iter))
    })
}

#[test]
fn roots_and_paths_match_the_reference_at_every_size() {
    let mut reference = MemoryBackedTree::<Sha256, Vec<u8>>::new();
    let mut frontier = Frontier::default();
    for size in 0..=130 {
        let leaves = build_leaves(size);
        let log = MerkleLog::new(leaves.clone());
        let expected_root = reference.root();
        for root in [compute_root(&leaves), log.get_root(), frontier.compute_root()] {
            assert_eq!(root[..], expected_root.as_bytes()[..], "size {size}");
        }
        for index in 0..size {
            // RFC 6962 orders a path from the leaf up, and a multiproof from left to right.
            let path = reference.prove_inclusion(index as usize);
            let expected = BTreeSet::from_iter(path.as_bytes().chunks(32));
            let proof = log.prove(&[index]).unwrap();
            assert_eq!(BTreeSet::from_iter(proof.iter().map(|hash| &hash[..])), expected);
        }
        reference.push(size.to_le_bytes().to_vec());
        frontier.append(hash_leaf(&size.to_le_bytes()));
    }
}

#[test]
fn the_multiproof_of_every_range_implies_the_root_only_with_its_leaves() {
    for size in [16, 33, 100] {
        let leaves = build_leaves(size);
        let log = MerkleLog::new(leaves.clone());
        for (start, end) in (0..size).flat_map(|start| (start..size).map(move |end| (start, end))) {
            let indexes = Vec::from_iter(start..=end);
            let (mut proven, proof) =
                (pair_with_leaves(&indexes, &leaves), log.prove(&indexes).unwrap());
            assert_eq!(compute_root_from_proof(size, &proven, &proof), Ok(log.get_root()));
            proven[indexes.len() / 2].1[0] ^= 1;
            assert_ne!(compute_root_from_proof(size, &proven, &proof), Ok(log.get_root()));
        }
    }
}

#[test]
fn malformed_index_lists_are_refused() {
    let leaf = hash_leaf(b"leaf");
    assert_eq!(compute_root_from_proof(4, &[], &[leaf]), Err(ProofError::NoLeaf));
    let repeated = compute_root_from_proof(4, &[(1, leaf), (1, leaf)], &[leaf, leaf]);
    assert_eq!(repeated, Err(ProofError::IndexOrder { index: 1 }));
    let outside = compute_root_from_proof(0, &[(0, leaf)], &[]);
    assert_eq!(outside, Err(ProofError::IndexOutOfRange { index: 0, size: 0 }));
}

#[test]
fn proofs_and_frontiers_work_past_2_to_the_32() {
    // With equal leaves, a perfect subtree's hash depends only on its level.
    let leaf = hash_leaf(b"leaf");
    let levels = Vec::from_iter(
        std::iter::successors(Some(leaf), |hash| Some(hash_node(hash, hash))).take(64),
    );
    let compute_hash =
        |subtree| compute_subtree_hash(subtree, &mut |level, _| levels[level as usize]);
    for size in [(1 << 32) - 1, (1 << 32) + 5, u64::MAX - 1] {
        let peaks = (0..64).rev().filter(|bit| size >> bit & 1 == 1).map(|bit| levels[bit]);
        let mut frontier = Frontier::from_peaks(size, peaks.collect()).unwrap();
        frontier.append(leaf);
        let indexes = [0, size / 2, size];
        let subtrees = list_proof_subtrees(size + 1, &indexes).unwrap();
        let proof = Vec::from_iter(subtrees.into_iter().map(compute_hash));
        let root = compute_root_from_proof(size + 1, &indexes.map(|index| (index, leaf)), &proof);
        assert_eq!(root, Ok(frontier.compute_root()));
    }
}

proptest! {
    #[test]
    fn a_multiproof_implies_the_root_only_as_it_is((size, indexes) in generate_indexes()) {
        let leaves = build_leaves(size);
        let log = MerkleLog::new(leaves.clone());
        let (proven, proof) = (pair_with_leaves(&indexes, &leaves), log.prove(&indexes).unwrap());
        let root = Ok(log.get_root());
        prop_assert_eq!(&compute_root_from_proof(size, &proven, &proof), &root);
        for index in 0..proof.len() {
            let mut changed = proof.clone();
            changed[index][0] ^= 1;
            prop_assert_ne!(&compute_root_from_proof(size, &proven, &changed), &root);
            changed.remove(index);
            prop_assert_eq!(compute_root_from_proof(size, &proven, &changed), Err(ProofError::MissingHash));
        }
        let extended = [&proof[..], &[leaves[0]]].concat();
        prop_assert_eq!(compute_root_from_proof(size, &proven, &extended), Err(ProofError::UnusedHashes { count: 1 }));
    }

    #[test]
    fn split_and_rejoined_proofs_equal_direct_ones((size, indexes) in generate_indexes()) {
        let leaves = build_leaves(size);
        let log = MerkleLog::new(leaves.clone());
        let proof = log.prove(&indexes).unwrap();
        let proven = Vec::from_iter(indexes.iter().map(|index| leaves[*index as usize]));
        let fold_proof = |proof: &[Hash]| ProvenLog::new(size, indexes.clone(), proven.clone(), proof);
        let paths = Vec::from_iter(indexes.iter().map(|index| log.prove(&[*index]).unwrap()));
        let folded = fold_proof(&proof).unwrap();
        prop_assert_eq!(folded.get_root(), log.get_root());
        prop_assert_eq!(&Vec::from_iter(indexes.iter().map(|index| folded.prove_leaf(*index))), &paths);
        let indexed = Vec::from_iter(indexes.iter().copied().zip(paths.iter().map(Vec::as_slice)));
        prop_assert_eq!(&merge_proofs(size, &indexed).unwrap(), &proof);
        let extended = [&proof[..], &[leaves[0]]].concat();
        prop_assert_eq!(fold_proof(&extended).err(), Some(ProofError::UnusedHashes { count: 1 }));
        if let Some((_, shortened)) = proof.split_last() {
            prop_assert_eq!(fold_proof(shortened).err(), Some(ProofError::MissingHash));
        }
    }

    #[test]
    fn grouped_proofs_equal_direct_ones((size, indexes) in generate_indexes(), level in 0..9usize) {
        let leaves = build_leaves(size);
        let log = MerkleLog::new(leaves.clone());
        let grouped = GroupedLog { size, level, group_roots: log.get_level(level) };
        let proof = grouped.prove(&indexes, |group| leaves[group.start as usize..group.end as usize].to_vec());
        prop_assert_eq!(proof, log.prove(&indexes));
    }

    #[test]
    fn merged_and_narrowed_proofs_equal_direct_ones((size, indexes) in generate_indexes()) {
        let leaves = build_leaves(size);
        let log = MerkleLog::new(leaves.clone());
        let mut merged = PartialLog::new(size);
        for index in &indexes {
            merged.insert_proof(&[*index], &log.prove(&[*index]).unwrap()).unwrap();
        }
        prop_assert_eq!(merged.prove(&indexes), log.prove(&indexes));

        let mut narrowed = PartialLog::new(size);
        narrowed.insert_proof(&indexes, &log.prove(&indexes).unwrap()).unwrap();
        for index in indexes.iter().skip(1).step_by(2) {
            narrowed.insert_leaf(*index, leaves[*index as usize]);
        }
        let kept = Vec::from_iter(indexes.iter().copied().step_by(2));
        prop_assert_eq!(narrowed.prove(&kept), log.prove(&kept));
    }
}
