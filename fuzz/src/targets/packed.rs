//! Targets for the packed stream: operations as a sequencer decodes them, and results as a gateway and
//! the SDK do.

use buttonwood_merkle::log::compute_root_from_proof;
use buttonwood_messages::packed::{
    PackedOperations, PackedResults, ReceiptGroup, estimate_item_count, split_operations,
};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
use buttonwood_protocol::{
    Amount, Certificate, OperationInclusion, OperationReceipt, Position, SignedOperation, decode,
    encode, hash_exits,
};

use crate::encodings::generate_encodings;

pub fn list_operations() -> Vec<Vec<u8>> {
    let encodings = generate_encodings::<SignedOperation>();
    Vec::from_iter(encodings.chunks(3).map(|encodings| {
        let mut packed = PackedOperations::default();
        encodings.iter().for_each(|encoded| packed.add_encoding(encoded));
        packed.bytes
    }))
}

/// A gateway's charge must cover the outputs that the sequencer finds.
pub fn run_operations(input: &[u8]) -> bool {
    let (packed, mut is_valid) = (PackedOperations { bytes: input.to_vec() }, !input.is_empty());
    for (encoded, result) in split_operations(input).zip(packed.decode_operations()) {
        is_valid &= result.is_ok();
        let (Ok(encoded), Ok(signed)) = (encoded, result) else { continue };
        assert!(estimate_item_count(encoded) >= signed.operation.get_outputs().len());
        assert_eq!(encode(&signed), encoded);
    }
    is_valid
}

pub fn list_results() -> Vec<Vec<u8>> {
    let mut network = TestNetwork::new(2, Amount(1_000), Position(7));
    let input = network.build_input(0, Vec::new(), vec![build_withdrawal(1, 1); 37]);
    let (epoch, _) = network.execute_epoch(0, input).expect("the epoch is valid");
    let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
    let certificate = std::sync::Arc::new(Certificate { header: epoch.header.clone(), inclusion });
    let build_result = |index: u64| {
        let exit = epoch.exits.get(index as usize);
        let exits = vec![*exit.ok_or_else(|| ApiError::new(ErrorCode::Expired, "seed"))?];
        let proof = epoch.exit_log.prove(&[index]).expect("the exit exists");
        let inclusion = OperationInclusion::Exits { exits, proof };
        Ok(OperationReceipt { certificate: certificate.clone(), inclusion })
    };
    let seeds = [vec![36], vec![3, 3], vec![9, 40, 41, 0, 36, 17], (0..40).collect()];
    let encode_seed = |indexes: Vec<u64>| {
        encode(&(
            indexes.len() as u8,
            PackedResults::from_results(indexes.into_iter().map(build_result)),
        ))
    };
    seeds.map(encode_seed).into()
}

/// Folding by level must give the root that folding by subtree gives, and so must each derived proof.
pub fn run_results(input: &[u8]) -> bool {
    let Ok((count, results)) = decode::<(u8, PackedResults)>(input) else { return false };
    let groups = ReceiptGroup::decode_groups(&results.receipts, count.into());
    for ReceiptGroup { certificate, exits, proof, .. } in groups.into_iter().flatten() {
        let (header, log) = (
            &certificate.header,
            OperationReceipt::fold_multiproof(&certificate.header, &exits, &proof),
        );
        let indexes = exits.iter().map(|exit| exit.position.0.checked_sub(header.first_position.0));
        let leaves =
            Vec::from_iter(indexes.map(|it| it.unwrap_or(u64::MAX)).zip(hash_exits(&exits)));
        let root = compute_root_from_proof(header.exit_count.into(), &leaves, &proof).ok();
        assert_eq!(log.as_ref().map(|log| log.get_root()), root);
        for (log, leaf) in log.iter().cycle().zip(leaves) {
            let path = log.prove_leaf(leaf.0);
            assert_eq!(
                compute_root_from_proof(header.exit_count.into(), &[leaf], &path).ok(),
                root
            );
        }
    }
    results.has_valid_failures(count.into()) && results.into_results(count.into()).is_some()
}
