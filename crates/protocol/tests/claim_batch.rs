//! Bundles that are verified together get the results that each would get alone.

use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
use buttonwood_protocol::{Amount, CheckpointCache, ClaimBundle, Position, Registry};

/// Each of three checkpoints has the epochs of five sources.
fn build_bundles(network: &mut TestNetwork) -> Vec<ClaimBundle> {
    let mut bundles = Vec::new();
    for _ in 0..3 {
        let epochs = Vec::from_iter((1..6).map(|source| {
            let input = network.build_input(source, Vec::new(), vec![build_withdrawal(0, 1); 11]);
            network.execute_epoch(source, input).unwrap().0
        }));
        let inclusions =
            network.certify_headers(&Vec::from_iter(epochs.iter().map(|it| &it.header)));
        for (epoch, inclusion) in epochs.iter().zip(&inclusions) {
            let index_lists: [&[u64]; 3] = [&[10], &[0, 3, 4], &Vec::from_iter(0..11)];
            bundles.extend(index_lists.map(|it| ClaimBundle::from_epoch(epoch, inclusion, it)));
        }
    }
    bundles
}

/// Returns how many of `bundles` are valid.
fn compare_results(bundles: Vec<ClaimBundle>, registry: &Registry) -> usize {
    let results = ClaimBundle::verify_batch(bundles.clone(), registry, &CheckpointCache::default());
    assert_eq!(results.len(), bundles.len());
    let cache = CheckpointCache::default();
    for (result, bundle) in results.iter().zip(bundles) {
        assert_eq!(result.as_deref(), bundle.verify(registry, &cache).as_deref());
    }
    results.iter().flatten().count()
}

#[test]
fn altered_bundle_fails_alone_and_with_its_own_error() {
    let mut network = TestNetwork::new(6, Amount(1_000), Position(0));
    let bundles = build_bundles(&mut network);
    let alterations: [fn(&mut ClaimBundle); 14] = [
        |bundle| bundle.exits[0].payment.amount.0 += 1,
        |bundle| bundle.exits[0].position.0 += 11,
        |bundle| bundle.exits.clear(),
        |bundle| bundle.exits = vec![bundle.exits[0]; 1_001],
        |bundle| bundle.exit_proof.push([0; 32]),
        |bundle| bundle.destination.0 += 1,
        |bundle| bundle.source.state_hash[0] ^= 1,
        |bundle| bundle.inclusion.is_over_quota = true,
        |bundle| bundle.inclusion.leaf_index += 1,
        |bundle| _ = bundle.inclusion.proof.pop(),
        |bundle| bundle.inclusion.retirement_proof.push([0; 32]),
        |bundle| bundle.inclusion.checkpoint.signature.0[0] ^= 1,
        |bundle| bundle.inclusion.checkpoint.checkpoint.time_ms += 1,
        |bundle| bundle.inclusion.checkpoint.checkpoint.registry_version.0 += 1,
    ];
    for alter in alterations {
        for first_index in 0..4 {
            let mut altered = bundles.clone();
            altered.iter_mut().skip(first_index).step_by(4).for_each(alter);
            let altered_count = (bundles.len() - first_index).div_ceil(4);
            assert_eq!(compare_results(altered, &network.registry), bundles.len() - altered_count);
        }
    }
}

#[test]
fn each_bundle_of_a_retired_checkpoint_needs_its_own_retirement_proof() {
    let mut network = TestNetwork::new(6, Amount(1_000), Position(0));
    let mut bundles = build_bundles(&mut network);
    let log = network.rotate_aggregator_key();
    for bundle in bundles.iter_mut().step_by(3) {
        let index = bundle.inclusion.get_checkpoint().sequence - 1;
        bundle.inclusion.retirement_proof = log.prove(&[index]).unwrap();
    }
    assert_eq!(compare_results(bundles, &network.registry), 15);
}
