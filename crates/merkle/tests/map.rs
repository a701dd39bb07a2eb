//! The Merkle map against `BTreeMap`: in memory, pruned, and paged through a node store.

use std::collections::BTreeMap;

use buttonwood_merkle::Hash;
use buttonwood_merkle::map::{
    MapError, MerkleMap, NoSource, NodeSource, PrunedMap, PrunedNode, StoredNode,
    compute_empty_root,
};
use proptest::prelude::*;
use sha2::{Digest, Sha256};

type Model = BTreeMap<u128, u128>;

#[derive(Clone, Copy, Debug)]
enum Step {
    Get(u128),
    FindSuccessor(u128),
    Put(u128, u128),
    Delete(u128),
}

fn generate_steps() -> impl Strategy<Value = Vec<Step>> {
    let key = || {
        (0..8u128, prop::sample::select(&[0, 2, 64, 125][..]), any::<bool>()).prop_map(
            |(bits, shift, is_inverted)| if is_inverted { !(bits << shift) } else { bits << shift },
        )
    };
    let step = prop_oneof![
        1 => key().prop_map(Step::Get),
        1 => key().prop_map(Step::FindSuccessor),
        3 => (key(), 0..3u128).prop_map(|(key, value)| Step::Put(key, value)),
        2 => key().prop_map(Step::Delete),
    ];
    prop::collection::vec(step, 0..60)
}

/// Runs `steps` on both, and asserts that each read agrees.
fn run_steps(
    steps: &[Step],
    map: &mut MerkleMap,
    model: &mut Model,
    nodes: &impl NodeSource,
) -> Result<(), MapError> {
    for step in steps {
        match *step {
            Step::Get(key) => assert_eq!(map.get(key, nodes)?, model.get(&key).copied()),
            Step::FindSuccessor(key) => {
                let expected = model.range(key..).next().map(|(key, value)| (*key, *value));
                assert_eq!(map.find_successor(key, nodes)?, expected);
            }
            Step::Put(key, value) => {
                map.put(key, value, nodes)?;
                model.insert(key, value);
            }
            Step::Delete(key) => {
                map.delete(key, nodes)?;
                model.remove(&key);
            }
        }
    }
    Ok(())
}

fn compute_model_root(model: &Model) -> Hash {
    let mut map = MerkleMap::default();
    for (key, value) in model {
        map.put(*key, *value, &NoSource).unwrap();
    }
    map.compute_root()
}

#[derive(Default)]
struct NodeStore(BTreeMap<Hash, StoredNode>);

impl NodeStore {
    /// Counts the leaves and branches of all pages.
    fn count_nodes(&self) -> usize {
        let pages = Vec::from_iter(self.0.values().map(|node| node.clone().into_page().nodes));
        assert!(pages.iter().all(|page| page.len() <= 63));
        pages.concat().iter().filter(|node| !matches!(node, PrunedNode::Hash(_))).count()
    }

    /// Stores sorted `entries` as releases up to 0.3.0 did, and returns their root.
    fn store_single_nodes(&mut self, entries: &[(u128, u128)]) -> Hash {
        let node = match *entries {
            [] => return compute_empty_root(),
            [(key, value)] => StoredNode::Leaf { key, value },
            [(first_key, _), .., (last_key, _)] => {
                let bit = (first_key ^ last_key).ilog2();
                let split = last_key >> bit << bit;
                let (left, right) = entries.split_at(entries.partition_point(|it| it.0 < split));
                let children = [left, right].map(|entries| self.store_single_nodes(entries));
                StoredNode::Branch { split, children }
            }
        };
        let hash = compute_reference_root(entries);
        self.0.insert(hash, node);
        hash
    }

    fn store_changes(&mut self, map: &mut MerkleMap, is_evicted: bool) {
        map.store_changes(if is_evicted { 0 } else { usize::MAX }, |hash, node| {
            match node {
                Some(node) => self.0.insert(*hash, node),
                None => self.0.remove(hash),
            };
        });
    }
}

impl NodeSource for NodeStore {
    fn load_node(&self, hash: &Hash) -> Option<StoredNode> {
        self.0.get(hash).cloned()
    }
}

proptest! {
    #[test]
    fn a_pruned_copy_repeats_its_steps_and_never_answers_others_wrongly(
        setup in generate_steps(), recorded in generate_steps(), others in generate_steps(),
    ) {
        let (mut map, mut model) = (MerkleMap::default(), Model::new());
        run_steps(&setup, &mut map, &mut model, &NoSource).unwrap();
        let previous_model = model.clone();
        map.start_recording();
        run_steps(&recorded, &mut map, &mut model, &NoSource).unwrap();
        let pruned = map.finish_recording();
        prop_assert_eq!(map.compute_root(), compute_model_root(&model));

        let mut copy = MerkleMap::from_pruned(&pruned).unwrap();
        prop_assert_eq!(copy.compute_root(), compute_model_root(&previous_model));
        copy.start_recording();
        run_steps(&recorded, &mut copy, &mut previous_model.clone(), &NoSource).unwrap();
        prop_assert_eq!(&copy.finish_recording(), &pruned);
        prop_assert_eq!(copy.compute_root(), map.compute_root());

        let mut copy = MerkleMap::from_pruned(&pruned).unwrap();
        let result = run_steps(&others, &mut copy, &mut previous_model.clone(), &NoSource);
        prop_assert!(matches!(result, Ok(()) | Err(MapError::PrunedNode)));
    }

    #[test]
    fn the_node_store_holds_exactly_the_trie(
        rounds in prop::collection::vec((generate_steps(), any::<[bool; 2]>()), 1..6),
    ) {
        let (mut map, mut model, mut store) = (MerkleMap::default(), Model::new(), NodeStore::default());
        for (steps, [is_recorded, is_evicted]) in rounds {
            if is_recorded {
                map.start_recording();
            }
            run_steps(&steps, &mut map, &mut model, &store).unwrap();
            map.finish_recording();
            store.store_changes(&mut map, is_evicted);
            prop_assert_eq!(map.compute_root(), compute_model_root(&model));
            prop_assert_eq!(store.count_nodes(), (2 * model.len()).saturating_sub(1));
            let mut reopened = MerkleMap::from_root(map.compute_root());
            let reads = Vec::from_iter(model.keys().copied().map(Step::Get));
            run_steps(&reads, &mut reopened, &mut model, &store).unwrap();
        }
    }
}

#[test]
fn eviction_keeps_only_the_pages_that_were_visited_since_the_last_store() {
    let mut map = MerkleMap::default();
    (0..256).for_each(|key| map.put(key, key, &NoSource).unwrap());
    for (visited_keys, max_loaded_nodes) in [(0..256, usize::MAX), (40..48, 100)] {
        map.start_recording();
        visited_keys.for_each(|key| assert_eq!(map.get(key, &NoSource), Ok(Some(key))));
        map.finish_recording();
        map.store_changes(max_loaded_nodes, |_, _| {});
    }
    // The remaining nodes are within this limit, so they stay although they are idle.
    map.store_changes(100, |_, _| {});
    let loaded_keys = (0..256).filter(|key| map.get(*key, &NoSource).is_ok());
    assert_eq!(Vec::from_iter(loaded_keys), Vec::from_iter(32..64));
}

#[test]
fn a_page_under_another_hash_is_an_error_each_time() {
    let mut store = NodeStore::default();
    let root = store.store_single_nodes(&[(1, 1)]);
    store.0.insert(root, StoredNode::Leaf { key: 1, value: 2 });
    let mut map = MerkleMap::from_root(root);
    for _ in 0..2 {
        assert!(matches!(map.get(1, &store), Err(MapError::Malformed(_))));
        assert_eq!(map.compute_root(), root);
    }
}

#[test]
fn a_pruned_node_is_an_error_and_not_absence() {
    let mut map = MerkleMap::from_root([7; 32]);
    assert_eq!(map.get(1, &NoSource), Err(MapError::PrunedNode));
    assert_eq!(map.find_successor(1, &NoSource), Err(MapError::PrunedNode));
    assert_eq!(map.put(1, 1, &NoSource), Err(MapError::PrunedNode));
    assert_eq!(map.delete(1, &NoSource), Err(MapError::PrunedNode));
}

#[test]
fn malformed_pruned_maps_are_refused() {
    let (leaf, branch) = (PrunedNode::Leaf { key: 0, value: 0 }, PrunedNode::Branch { split: 1 });
    for nodes in [
        vec![leaf, leaf],
        vec![branch, leaf],
        vec![branch; 100_000],
        vec![PrunedNode::Branch { split: 0 }, leaf, leaf],
        vec![PrunedNode::Hash(compute_empty_root())],
    ] {
        let result = MerkleMap::from_pruned(&PrunedMap { nodes });
        assert!(matches!(result, Err(MapError::Malformed(_))));
    }
}

proptest! {
    #[test]
    fn merged_recordings_equal_one_recording_of_all_their_operations(
        keys in prop::collection::vec(0..200u128, 0..60),
        rounds in prop::collection::vec(prop::collection::vec((0..4u8, 0..200u128), 0..6), 1..20),
    ) {
        let build_map = || {
            let mut map = MerkleMap::default();
            keys.iter().for_each(|key| map.put(*key, 1, &NoSource).unwrap());
            map
        };
        let record_round = |map: &mut MerkleMap, round: &[(u8, u128)]| {
            map.start_recording();
            for &(kind, key) in round {
                match kind {
                    0 => map.get(key, &NoSource).map(drop),
                    1 => map.find_successor(key, &NoSource).map(drop),
                    2 => map.put(key, key % 2, &NoSource),
                    _ => map.delete(key, &NoSource),
                }
                .unwrap();
            }
            map.finish_recording()
        };
        let mut map = build_map();
        let recordings = Vec::from_iter(rounds.iter().map(|round| record_round(&mut map, round)));
        let merged = PrunedMap::merge_recordings(recordings.iter()).unwrap();
        prop_assert_eq!(&merged, &record_round(&mut build_map(), &rounds.concat()));
        let mut map = MerkleMap::from_pruned(&merged).unwrap();
        prop_assert!(rounds.iter().map(|round| record_round(&mut map, round)).eq(recordings));
    }
}

/// Computes the root of sorted `entries` from the definition in `docs/protocol.md`.
fn compute_reference_root(entries: &[(u128, u128)]) -> Hash {
    let input = match entries {
        [] => vec![0x04],
        [(key, value)] => [&[0x02][..], &key.to_le_bytes(), &value.to_le_bytes()].concat(),
        [(first_key, _), .., (last_key, _)] => {
            let bit = (first_key ^ last_key).ilog2();
            let split = last_key >> bit << bit;
            let (left, right) = entries.split_at(entries.partition_point(|it| it.0 < split));
            let (left, right) = (compute_reference_root(left), compute_reference_root(right));
            [&[0x03][..], &split.to_le_bytes(), &left, &right].concat()
        }
    };
    Sha256::digest(input).into()
}

/// Enough of them change at each depth to be hashed in batches.
fn generate_many_steps() -> impl Strategy<Value = Vec<Step>> {
    let step = (0..5u8, 0..600u128).prop_map(|(kind, key)| match kind {
        0 => Step::FindSuccessor(key << 60),
        1 => Step::Delete(key << 60),
        _ => Step::Put(key << 60, kind.into()),
    });
    prop::collection::vec(step, 0..400)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_large_map_has_the_reference_root_and_recording_whenever_it_is_hashed_or_stored(
        old_keys in prop::collection::vec(0..600u128, 0..200),
        rounds in prop::collection::vec((generate_many_steps(), any::<bool>()), 1..5),
    ) {
        let (mut model, mut store) = (Model::from_iter(old_keys.iter().map(|key| (key << 60, 7))), NodeStore::default());
        let mut map = MerkleMap::from_root(store.store_single_nodes(&Vec::from_iter(model.clone())));
        for (steps, is_evicted) in rounds {
            let (previous_root, mut previous_model) = (map.compute_root(), model.clone());
            let (first_steps, last_steps) = steps.split_at(steps.len() / 2);
            map.start_recording();
            run_steps(first_steps, &mut map, &mut model, &store).unwrap();
            store.store_changes(&mut map, is_evicted);
            run_steps(last_steps, &mut map, &mut model, &store).unwrap();
            let pruned = map.finish_recording();
            let root = compute_reference_root(&Vec::from_iter(model.clone()));
            prop_assert_eq!(map.compute_root(), root);
            store.store_changes(&mut map, is_evicted);
            prop_assert_eq!(store.count_nodes(), (2 * model.len()).saturating_sub(1));

            let reads = Vec::from_iter(model.keys().copied().map(Step::Get));
            run_steps(&reads, &mut MerkleMap::from_root(root), &mut model, &store).unwrap();

            let mut copy = MerkleMap::from_pruned(&pruned).unwrap();
            prop_assert_eq!(copy.compute_root(), previous_root);
            copy.start_recording();
            run_steps(&steps, &mut copy, &mut previous_model, &NoSource).unwrap();
            prop_assert_eq!(copy.finish_recording(), pruned);
            prop_assert_eq!(copy.compute_root(), root);
        }
    }
}
