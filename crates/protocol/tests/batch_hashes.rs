//! The batch forms of the protocol's hashes against their single forms.

use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimMode, Exit, NetworkId, Operation, Output, OutputTerms,
    Position, SecretKey, SignedOperation, TokenId, TransferId, build_wallet_checks, hash_exits,
    hash_operations,
};

const NETWORK: NetworkId = NetworkId([7; 32]);

/// Mixes local transfers with withdrawals of one output and of several, whose encoding is long.
fn build_operation(index: u8) -> SignedOperation {
    let (recipient, amount) = (Address([index; 20]), Amount(index.into()));
    let (token, claim_mode) = (TokenId { issuer: ChainId(0), index: 1 }, ClaimMode::Automatic);
    let output = Output {
        destination: ChainId(1),
        recipient,
        token,
        amount,
        claim_mode,
        reference: None,
        terms: OutputTerms::Final,
    };
    let action = match index % 7 {
        0 => Action::Transfer { recipient, token, amount },
        1 => Action::Withdraw { outputs: vec![output; 3] },
        _ => Action::Withdraw { outputs: vec![output] },
    };
    let (transfer_id, valid_until_ms) = (TransferId([index; 16]), index.into());
    let operation =
        Operation { chain: ChainId(0), transfer_id, valid_until_ms, action, guard: None };
    operation.sign(NETWORK, &SecretKey::from_seed([index; 32]))
}

#[test]
fn a_batch_of_operations_has_their_hashes_and_valid_checks() {
    for count in [0, 3, 50] {
        let operations = Vec::from_iter((0..count).map(build_operation));
        let hashes = hash_operations(&operations);
        assert_eq!(
            Vec::from_iter(hashes.iter().map(|hashes| (hashes.sender, hashes.content_hash))),
            Vec::from_iter(
                operations.iter().map(|it| (it.compute_sender(), it.compute_content_hash()))
            ),
        );
        for (offset_ms, expected_count) in [(0, operations.len()), (1, 0)] {
            let mut changed = Vec::from_iter(operations.iter().map(|it| it.operation.clone()));
            changed.iter_mut().for_each(|operation| operation.valid_until_ms += offset_ms);
            let parts = operations.iter().zip(&hashes).zip(&changed);
            let authorizations = parts.map(|((signed, hashes), operation)| {
                let (key, signature) = signed.get_ed25519_parts().unwrap();
                (key, *signature, hashes.content_hash, operation.get_conditions())
            });
            let checks = build_wallet_checks(NETWORK, authorizations);
            assert_eq!(checks.iter().filter(|check| check.is_valid()).count(), expected_count);
        }
    }
}

#[test]
fn a_batch_of_exits_has_their_leaf_hashes() {
    let exits = Vec::from_iter((0..60).filter_map(|index| {
        let signed = build_operation(index);
        let output = signed.operation.get_outputs().first()?;
        let withdrawal = output.to_withdrawal(signed.compute_sender(), TransferId([index; 16]), 0);
        let (position, destination) = (Position(index.into()), withdrawal.destination);
        let payment = withdrawal.payment;
        Some(Exit { source: ChainId(0), position, range_start: position, destination, payment })
    }));
    assert_eq!(hash_exits(&exits), Vec::from_iter(exits.iter().map(Exit::compute_leaf_hash)));
}
