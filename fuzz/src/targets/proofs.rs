//! Targets for data that is verified after it is decoded: witnesses, receipts and the registry.

use buttonwood_api::{Detail, proto};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::*;

use crate::encodings::{decode_canonical, generate_encodings, prefix_inputs, select_choice};
use crate::fixture::{FIXTURE, Fixture};
use crate::witness_mutation::{recompute_claim_roots, recompute_state_roots};

pub fn list_witnesses() -> Vec<Vec<u8>> {
    FIXTURE.epochs.iter().map(|epoch| encode(&epoch.record.witness)).collect()
}

fn check_witness(witness: &Witness) -> bool {
    let Fixture { registry, cache, epochs, .. } = &*FIXTURE;
    let Ok(epoch) = verify_witness_cached(registry, witness, cache) else { return false };
    // No byte goes unhashed: only its own witness yields a certified header.
    let certified = epochs.iter().find(|certified| certified.certificate.header == epoch.header);
    assert!(certified.is_none_or(|certified| {
        certified.record.witness.previous == witness.previous
            && certified.record.witness.input.withdrawals == witness.input.withdrawals
    }));
    true
}

pub fn run_witness(input: &[u8]) -> bool {
    decode_canonical(input).is_some_and(|witness| check_witness(&witness))
}

/// Verifies the witness after its roots and signatures have been made to fit its contents.
pub fn run_consistent_witness(input: &[u8]) -> bool {
    let Ok(mut witness) = Witness::from_bytes(input) else { return false };
    recompute_claim_roots(&mut witness);
    recompute_state_roots(&mut witness);
    // Signing costs more than all else, so it waits for a witness that gets as far as the claims.
    witness.execute().is_ok() && {
        FIXTURE.signer.sign_checkpoints(&mut witness);
        check_witness(&witness)
    }
}

/// Returns `Some` for a valid proof, and checks that such a proof proves only true things.
type ReceiptCheck = fn(&[u8]) -> Option<()>;

const RECEIPT_CHECKS: [ReceiptCheck; 6] = [
    |input| {
        let bundle: ClaimBundle = decode_canonical(input)?;
        let verified = bundle.verify(&FIXTURE.registry, &FIXTURE.cache).ok()?;
        let narrowed = verified.clone().retain_exits(|exit| exit.position.0 % 2 == 0);
        let is_valid =
            |bundle: ClaimBundle| bundle.verify(&FIXTURE.registry, &FIXTURE.cache).is_ok();
        assert!(narrowed.map(VerifiedClaims::into_bundle).is_none_or(is_valid));
        verified.iterate_exits().for_each(check_exit_exists);
        assert_eq!(merge_claims(vec![verified]).len(), 1);
        Some(())
    },
    |input| {
        let receipt: OperationReceipt = decode_canonical(input)?;
        proto::OperationReceipt::new(&receipt, Detail::Readable);
        let bundle = receipt.build_claim_bundle(0);
        let is_known = FIXTURE.iterate_operations().any(|signed| receipt.is_for(signed));
        receipt.verify(&FIXTURE.registry, &FIXTURE.cache).ok()?;
        receipt.get_exits().iter().copied().for_each(check_exit_exists);
        match bundle {
            Some(bundle) => assert!(bundle.verify(&FIXTURE.registry, &FIXTURE.cache).is_ok()),
            None => assert!(is_known && receipt.get_exits().is_empty()),
        }
        Some(())
    },
    |input| {
        let receipt: ClaimReceipt = decode_canonical(input)?;
        proto::ClaimReceipt::new(&receipt, Detail::Readable);
        receipt.verify(&FIXTURE.registry, &FIXTURE.cache).ok()?;
        check_exit_exists(receipt.exit);
        assert!(!is_exit_returned(&receipt.exit), "a credit of the returned {:?}", receipt.exit);
        Some(())
    },
    |input| {
        let (kind, epoch): (TransferKind, EpochTransfers) = decode_canonical(input)?;
        proto::EpochTransfers::new(&epoch, Detail::Readable);
        epoch.verify(kind, &FIXTURE.registry, &FIXTURE.cache).ok()?;
        assert!(!epoch.transfers.iter().any(is_exit_returned));
        assert!(epoch.returned_claims.iter().all(|(_, exit)| is_exit_returned(exit)));
        epoch.transfers.into_iter().for_each(check_exit_exists);
        Some(())
    },
    |input| {
        let (proof, source): (ExitTreeProof, ExitSummary) = decode_canonical(input)?;
        proof.includes_epoch(&source).then_some(())?;
        proof.certificate.verify(&FIXTURE.registry, &FIXTURE.cache).ok()
    },
    |input| {
        let receipt: ReturnReceipt = decode_canonical(input)?;
        receipt.verify(&FIXTURE.registry, &FIXTURE.cache).ok()?;
        assert!(is_exit_returned(&receipt.exit), "a forged return of {:?}", receipt.exit);
        Some(())
    },
];

fn is_exit_returned(exit: &Exit) -> bool {
    FIXTURE.list_return_receipts().iter().any(|receipt| receipt.exit == *exit)
}

fn check_exit_exists(exit: Exit) {
    let mut epochs = FIXTURE.iterate_executions();
    let exists = epochs.any(|(epoch, _)| [epoch.exits, epoch.credits].concat().contains(&exit));
    assert!(exists, "a forged proof of {exit:?}");
}

pub fn list_receipts() -> Vec<Vec<u8>> {
    let transfers = FIXTURE.iterate_executions().map(|(epoch, certificate)| {
        let epoch = EpochTransfers::new(certificate, (epoch.credits, &epoch.returns), 1);
        encode(&(TransferKind::Credits, epoch))
    });
    let (first, second) = (&FIXTURE.epochs[0].certificate, &FIXTURE.epochs[1].certificate);
    let proof = ExitTreeProof { certificate: second.clone(), proof: vec![first.header.exit_root] };
    let seeds = [
        Vec::from_iter(FIXTURE.list_bundles().iter().map(encode)),
        Vec::from_iter(FIXTURE.list_operation_receipts().iter().map(encode)),
        Vec::from_iter(FIXTURE.list_claim_receipts().iter().map(encode)),
        Vec::from_iter(transfers),
        vec![encode(&(proof, second.header.compute_summary()))],
        Vec::from_iter(FIXTURE.list_return_receipts().iter().map(encode)),
    ];
    (0..).zip(seeds).flat_map(|(selector, seeds)| prefix_inputs(selector, seeds)).collect()
}

pub fn run_receipt(input: &[u8]) -> bool {
    select_choice(&RECEIPT_CHECKS, input).and_then(|(check, input)| check(input)).is_some()
}

type RegistryInput = (Vec<RegistryChange>, ChainGenesis, Genesis);

pub fn list_registries() -> Vec<Vec<u8>> {
    let origin = &FIXTURE.origin;
    let changes = generate_encodings::<RegistryChange>();
    let changes = changes.iter().filter_map(|bytes| decode::<RegistryChange>(bytes).ok());
    let key = derive_key("checker", 1).get_public_key();
    let build_seed = |change| {
        let changes = vec![RegistryChange::AddChecker { key }, change];
        encode(&(changes, &origin.chain_genesis, &origin.genesis))
    };
    changes.map(build_seed).collect()
}

/// Builds a chain's first state and a registry, and applies changes that the operator has signed.
pub fn run_registry(input: &[u8]) -> bool {
    let Some((changes, chain_genesis, genesis)) = decode_canonical::<RegistryInput>(input) else {
        return false;
    };
    let has_state = chain_genesis.build_state().is_ok();
    let Ok(mut registry) = Registry::from_genesis(&genesis) else { return false };
    let operator_key = derive_key("operator", 0);
    for change in changes {
        let version = RegistryVersion(registry.get_version().0 + 1);
        let update = RegistryUpdate::sign(version, change, registry.get_network(), &operator_key);
        let result = registry.apply_entry(RegistryEntry { update, retirement: None });
        assert_eq!(result.is_ok(), registry.get_version() == version);
    }
    let active_count = registry.get_checkers().iter().filter(|checker| checker.is_active).count();
    assert!((1..=active_count).contains(&registry.get_attestation_threshold().into()));
    has_state
}
