//! Returns as a checker enforces them, against sources and destinations that lie.

use std::sync::Arc;

use buttonwood_protocol::ReturnReason::{BlockedRecipient, Expired};
use buttonwood_protocol::testing::{TestNetwork, build_withdrawal, derive_key};
use buttonwood_protocol::*;

const DEADLINE_MS: u64 = 1_800_000_120_000;
const DEADLINE: PaymentTerms = PaymentTerms::Deadline { deadline_ms: Unaligned(DEADLINE_MS) };
const RETURN: PaymentTerms =
    PaymentTerms::Return { original_position: Unaligned(Position(1)), reason: Expired };

fn build_flagged(destination: u32, amount: u128, terms: PaymentTerms) -> Withdrawal {
    let mut withdrawal = build_withdrawal(destination, amount);
    withdrawal.payment.terms = terms;
    withdrawal
}

/// Each chain holds 100. Chain 0 has sent chain 1 a final, a returnable and an expiring exit, each of 10.
fn build_network() -> (TestNetwork, Vec<ClaimBundle>) {
    let mut network = TestNetwork::from_version(3, Amount(100), Position(0), ProtocolVersion::V2);
    let terms = [PaymentTerms::Final, PaymentTerms::Returnable, DEADLINE];
    let bundles = network.certify_withdrawals(0, terms.map(|it| build_flagged(1, 10, it)).into());
    (network, bundles)
}

fn build_input(
    (network, chain): (&TestNetwork, u32),
    bundles: &[ClaimBundle],
    returns: &[(u32, ReturnReason)],
) -> EpochInput {
    let mut input = network.build_input(chain, bundles.to_vec(), Vec::new());
    input.extension.returns =
        returns.iter().map(|&(claim_index, reason)| ClaimReturn { claim_index, reason }).collect();
    input
}

/// The witness passes through its encoding.
fn verify_epoch(
    network: &mut TestNetwork,
    chain: u32,
    input: EpochInput,
) -> Result<ExecutedEpoch, WitnessError> {
    let witness = Witness::from_bytes(&encode(&network.execute_epoch(chain, input)?.1))?;
    verify_witness_cached(&network.registry, &witness, &CheckpointCache::default())
}

#[test]
fn the_flags_announce_the_terms_and_other_combinations_are_invalid() {
    let plain = encode(&build_withdrawal(1, 1).payment);
    let (deadline, position) = (DEADLINE_MS.to_le_bytes(), 1u64.to_le_bytes());
    for (terms, expected) in [
        (PaymentTerms::Returnable, vec![12, 1, b'x']),
        (DEADLINE, [&[14][..], &deadline, &[1, b'x']].concat()),
        (RETURN, [&[20, 1, b'x'][..], &position, &[5]].concat()),
    ] {
        let payment = Payment { reference: "x".parse().ok(), ..build_flagged(1, 1, terms).payment };
        assert_eq!(encode(&payment)[80..], expected);
        assert_eq!(decode(&encode(&payment)), Ok(payment));
    }
    let decode_ending = |flags: u8, tail: &[u8]| {
        decode::<Payment>(&[&plain[..80], &[flags], &position, tail].concat()).is_ok()
    };
    assert_eq!(Vec::from_iter((0..=255).filter(|flags| decode_ending(*flags, &[5]))), [16]);
    assert_eq!(Vec::from_iter((0..=255).filter(|flags| decode_ending(*flags, &[]))), [10, 11]);
    assert_eq!(
        Vec::from_iter((0..=255).filter(|it| decode_ending(16, &[*it]))),
        [1, 2, 3, 4, 5, 6, 7]
    );
}

#[test]
fn a_destination_returns_only_returnable_claims_and_credits_no_expired_one() {
    use EpochError::{ExpiredCredit, NotExpired, NotReturnable, ReturnOrder};
    for (returns, timestamp_ms, expected) in [
        (&[][..], DEADLINE_MS, None),
        (&[(1, BlockedRecipient), (2, BlockedRecipient)], DEADLINE_MS, None),
        (&[(2, Expired)], DEADLINE_MS + 1, None),
        (&[(2, BlockedRecipient)], DEADLINE_MS + 1, None),
        (&[], DEADLINE_MS + 1, Some(ExpiredCredit { claim_index: 2 })),
        (&[(2, Expired)], DEADLINE_MS, Some(NotExpired { claim_index: 2 })),
        (&[(1, Expired), (2, Expired)], DEADLINE_MS + 1, Some(NotExpired { claim_index: 1 })),
        (&[(0, BlockedRecipient)], DEADLINE_MS, Some(NotReturnable { claim_index: 0 })),
        (&[(3, BlockedRecipient)], DEADLINE_MS, Some(NotReturnable { claim_index: 3 })),
        (&[(1, BlockedRecipient), (1, BlockedRecipient)], DEADLINE_MS, Some(ReturnOrder)),
        (&[(2, BlockedRecipient), (1, BlockedRecipient)], DEADLINE_MS, Some(ReturnOrder)),
    ] {
        let (mut network, bundles) = build_network();
        let input = EpochInput { timestamp_ms, ..build_input((&network, 1), &bundles, returns) };
        let actual = verify_epoch(&mut network, 1, input).err();
        assert_eq!(actual, expected.map(Into::into), "{returns:?} at {timestamp_ms}");
    }
}

#[test]
fn an_exit_is_credited_or_returned_once() {
    let outcomes: [&[_]; 2] = [&[], &[(0, BlockedRecipient)]];
    for (first, second) in outcomes.into_iter().flat_map(|first| outcomes.map(|it| (first, it))) {
        let (mut network, bundles) = build_network();
        let [first, second] = [first, second].map(|returns| {
            let input = build_input((&network, 1), &bundles[1..2], returns);
            verify_epoch(&mut network, 1, input).map(drop).map_err(|error| error.to_string())
        });
        assert_eq!(first, Ok(()));
        assert!(second.unwrap_err().contains("not all unclaimed"));
    }
}

#[test]
fn a_returned_amount_never_enters_the_balance_of_the_destination() {
    for (amount, is_valid) in [(120, true), (121, false)] {
        let (mut network, bundles) = build_network();
        let mut input = build_input((&network, 1), &bundles, &[(1, BlockedRecipient)]);
        input.withdrawals = vec![build_withdrawal(2, amount)];
        assert_eq!(verify_epoch(&mut network, 1, input).is_ok(), is_valid);
    }
}

#[test]
fn a_return_pays_the_sender_before_the_withdrawals_and_can_only_be_credited() {
    for returns in [&[][..], &[(0, BlockedRecipient)]] {
        let (mut network, bundles) = build_network();
        let mut input = build_input((&network, 1), &bundles, &[(2, Expired)]);
        (input.timestamp_ms, input.withdrawals) = (DEADLINE_MS + 1, vec![build_withdrawal(0, 1)]);
        let epoch = verify_epoch(&mut network, 1, input).unwrap();
        let original = epoch.credits[2].payment;
        let terms =
            PaymentTerms::Return { original_position: Unaligned(Position(2)), reason: Expired };
        let expected =
            Payment { sender: RETURN_SENDER, recipient: original.sender, terms, ..original };
        assert_eq!((epoch.exits[0].destination, epoch.exits[0].payment), (ChainId(0), expected));

        let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
        let bundle = ClaimBundle::from_epoch(&epoch, &inclusion, &[0]);
        let mut input = build_input((&network, 0), &[bundle], returns);
        input.withdrawals = vec![build_withdrawal(2, 80)];
        assert_eq!(verify_epoch(&mut network, 0, input).is_ok(), returns.is_empty());
    }
}

#[test]
fn a_source_cannot_forge_a_return_or_send_a_returnable_exit_to_a_chain_of_version_1() {
    let mut network = build_network().0;
    let input = network.build_input(0, Vec::new(), vec![build_flagged(1, 1, RETURN)]);
    assert_eq!(verify_epoch(&mut network, 0, input).err(), Some(EpochError::ForgedReturn.into()));

    let mut network = TestNetwork::new(2, Amount(100), Position(0));
    network.upgrade_chains([0]);
    let input = network.build_input(0, Vec::new(), vec![build_flagged(1, 1, DEADLINE)]);
    let expected = WitnessError::NotUpgraded { chain: ChainId(1), version: RegistryVersion(1) };
    assert_eq!(verify_epoch(&mut network, 0, input).err(), Some(expected));
}

#[test]
fn a_destination_cannot_alter_the_terms_or_the_sender_of_a_claim() {
    let alterations: [fn(&mut Payment); 3] = [
        |payment| payment.terms = PaymentTerms::Returnable,
        |payment| payment.sender = Address([9; 20]),
        |payment| payment.terms = PaymentTerms::Deadline { deadline_ms: Unaligned(0) },
    ];
    for (index, alter_payment) in alterations.into_iter().enumerate() {
        let (mut network, bundles) = build_network();
        let mut input = build_input((&network, 1), &bundles, &[(index as u32, BlockedRecipient)]);
        alter_payment(&mut input.claims[0].sources[0].exits[index].payment);
        let error = verify_epoch(&mut network, 1, input).unwrap_err().to_string();
        assert!(error.contains("not included in epoch"), "{error}");
    }
}

#[test]
fn a_return_proves_no_credit_and_a_credit_proves_no_return() {
    let (mut network, bundles) = build_network();
    let input = build_input((&network, 1), &bundles, &[(1, BlockedRecipient)]);
    let epoch = verify_epoch(&mut network, 1, input).unwrap();
    let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
    let certificate = Arc::new(Certificate { header: epoch.header.clone(), inclusion });
    let (registry, cache) = (&network.registry, &CheckpointCache::default());
    for (claim_index, expected) in [(1, [false, true, false]), (2, [true, false, false])] {
        let (certificate, exit) = (certificate.clone(), epoch.credits[claim_index as usize]);
        let proof = epoch.claim_log.prove(&[claim_index.into()]).unwrap();
        let verify_return = |reason| {
            let (certificate, proof) = (certificate.clone(), proof.clone());
            ReturnReceipt { certificate, exit, reason, claim_index, proof }.verify(registry, cache)
        };
        let (blocked, expired) = (verify_return(BlockedRecipient), verify_return(Expired));
        let credit = ClaimReceipt { certificate, exit, claim_index, proof }.verify(registry, cache);
        assert_eq!([credit, blocked, expired].map(|result| result.is_ok()), expected);
    }

    let is_complete = |transfers: &EpochTransfers| {
        assert_eq!(decode(&encode(transfers)).as_ref(), Ok(transfers));
        transfers.verify(TransferKind::Credits, registry, cache).is_ok()
    };
    let build_transfers =
        |returns| EpochTransfers::new(certificate.clone(), (epoch.credits.clone(), returns), 9);
    let mut transfers = build_transfers(&epoch.returns);
    assert_eq!(transfers.transfers, [epoch.credits[0], epoch.credits[2]]);
    assert!(is_complete(&transfers) && !is_complete(&build_transfers(&[])));
    transfers.returned_claims.clear();
    assert!(!is_complete(&transfers));
    let released_form = (&certificate, &transfers.transfers, transfers.witness_bytes);
    assert_eq!(encode(&transfers), encode(&released_form));
}

#[test]
fn the_signature_of_an_attestation_covers_its_return_count() {
    let (key, network, hash) = (derive_key("checker", 0), NetworkId([7; 32]), [1; 32]);
    for signed_count in [0, 1, 2] {
        let (checker, version) = (CheckerId(0), RegistryVersion(3));
        let signed =
            Attestation::sign_with_returns((&hash, signed_count), checker, version, network, &key);
        let released_form = (checker, version, signed.signature);
        assert_eq!(encode(&signed) == encode(&released_form), signed_count == 0);
        for return_count in [0, 1, 2] {
            let altered = decode::<Attestation>(&encode(&Attestation { return_count, ..signed }));
            let check = altered.unwrap().build_check(&hash, network, key.get_public_key());
            assert_eq!(check.is_valid(), return_count == signed_count);
        }
    }
}
