//! Retirement, refunds and sweeps as a checker and an audit enforce them, against chains that lie.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal, derive_key};
use buttonwood_protocol::*;

const SOURCE: ChainId = ChainId(0);
const RETIRED: ChainId = ChainId(1);

fn close_chain(network: &mut TestNetwork, chain: ChainId) {
    for _ in 0..2 {
        network.apply_change(RegistryChange::SetChainActive { chain, is_active: false }).unwrap();
    }
}

fn retire_chain(network: &mut TestNetwork, chain: ChainId) {
    close_chain(network, chain);
    network.apply_change(RegistryChange::RetireChain { chain }).unwrap();
}

/// Each chain holds 100. Chain 0 has sent chain 1 three exits, of which that has claimed the second, and
/// chain 2 the fourth.
fn build_network(protocol_version: ProtocolVersion) -> (TestNetwork, Vec<ClaimBundle>) {
    let mut network = TestNetwork::from_version(3, Amount(100), Position(0), protocol_version);
    let withdrawals = [(1, 1), (1, 2), (1, 4), (2, 8)].map(|it| build_withdrawal(it.0, it.1));
    let bundles = network.certify_withdrawals(0, withdrawals.into());
    let input = network.build_input(1, vec![bundles[1].clone()], Vec::new());
    network.execute_epoch(1, input).unwrap();
    (network, bundles)
}

fn build_retired_network() -> (TestNetwork, Vec<ClaimBundle>) {
    let (mut network, bundles) = build_network(ProtocolVersion::V2);
    retire_chain(&mut network, RETIRED);
    (network, bundles)
}

/// Builds what a lying source would: the proof shows the gaps around `bundle`, whatever they are.
fn build_refund(network: &mut TestNetwork, chain: ChainId, bundle: &ClaimBundle) -> Refund {
    let header = network.states[2].get_header().clone();
    let checkpoint = network.certify_headers(&[&header]).remove(0).checkpoint;
    let headers = Vec::from_iter(network.states.iter().map(|state| state.get_header().clone()));
    let state = &mut network.states[chain.0 as usize];
    state.get_maps()[1].start_recording();
    state.nullifiers.find_gap(SOURCE, bundle.exits[0].position, &NoSource).unwrap();
    let nullifiers = state.get_maps()[1].finish_recording();
    let destination =
        FinalState { nullifiers, ..FinalState::new(checkpoint, &headers, chain).unwrap() };
    let verified = bundle.clone().verify(&network.registry, &CheckpointCache::default()).unwrap();
    Refund { destination, exits: merge_claims(vec![verified]).remove(0) }
}

fn build_witness(
    network: &mut TestNetwork,
    chain: u32,
    refunds: Vec<Refund>,
) -> Result<Witness, WitnessError> {
    let mut input = network.build_input(chain, Vec::new(), Vec::new());
    input.extension.refunds = refunds;
    Witness::from_bytes(&encode(&network.execute_epoch(chain, input)?.1))
}

fn verify_refunds(
    network: &mut TestNetwork,
    chain: u32,
    refunds: Vec<Refund>,
) -> Result<ExecutedEpoch, WitnessError> {
    let witness = build_witness(network, chain, refunds)?;
    verify_witness_cached(&network.registry, &witness, &CheckpointCache::default())
}

fn expect_refusal(network: &mut TestNetwork, refund: Refund, expected: RefundError) {
    assert_eq!(verify_refunds(network, 0, vec![refund]).unwrap_err(), expected.into());
}

#[test]
fn a_source_refunds_each_unclaimed_exit_to_its_sender_once() {
    let (network, bundles) = &mut build_retired_network();
    let refunds = [2, 0].map(|index| build_refund(network, RETIRED, &bundles[index]));
    let epoch = verify_refunds(network, 0, refunds.to_vec()).unwrap();
    assert_eq!(network.states[0].balances.get_balance(TOKEN, &NoSource), Ok(Amount(90)));
    let (exit, credit) = (bundles[2].iterate_exits().next().unwrap(), epoch.credits[0]);
    assert_eq!(
        (credit.source, credit.destination, credit.position),
        (SOURCE, SOURCE, exit.position)
    );
    assert_eq!(
        (credit.payment.sender, credit.payment.recipient),
        (RETURN_SENDER, exit.payment.sender)
    );
    assert_eq!(
        credit.payment.terms.get_origin(),
        Some((exit.position, ReturnReason::RetiredDestination))
    );
    let error = verify_refunds(network, 0, vec![refunds[1].clone()]).unwrap_err();
    assert!(matches!(error, WitnessError::Epoch(EpochError::AlreadyClaimed { .. })), "{error}");

    let (network, bundles) = &mut build_retired_network();
    let refund = build_refund(network, RETIRED, &bundles[0]);
    let error = verify_refunds(network, 0, vec![refund.clone(), refund]).unwrap_err();
    assert!(matches!(error, WitnessError::Epoch(EpochError::AlreadyClaimed { .. })), "{error}");
}

#[test]
fn overlapping_ranges_to_two_retired_chains_are_both_refunded() {
    let (network, bundles) = &mut build_retired_network();
    retire_chain(network, ChainId(2));
    let refunds = [(1, 0), (2, 3)].map(|it| build_refund(network, ChainId(it.0), &bundles[it.1]));
    assert_eq!(verify_refunds(network, 0, refunds.into()).unwrap().header.claim_count, 2);
}

#[test]
fn a_claimed_exit_is_not_refunded_under_any_header_or_nullifiers() {
    let position = Position(1);
    let (network, bundles) = &mut build_retired_network();
    let refund = build_refund(network, RETIRED, &bundles[1]);
    expect_refusal(network, refund, RefundError::Claimed { first: position, last: position });

    let (network, bundles) = &mut build_retired_network();
    let mut refund = build_refund(network, RETIRED, &bundles[1]);
    refund.destination.nullifiers = Default::default();
    expect_refusal(network, refund.clone(), RefundError::RootMismatch(RETIRED));

    let (network, _) = &mut build_retired_network();
    refund.destination.header = network.genesis.chains[1].first_header.clone();
    expect_refusal(network, refund, RefundError::HeaderNotFinal(RETIRED));

    // Another retired chain has not claimed it.
    let (network, bundles) = &mut build_retired_network();
    retire_chain(network, ChainId(2));
    let refund = build_refund(network, ChainId(2), &bundles[1]);
    let error = ClaimError::ExitsNotIncluded { chain: SOURCE, height: Height(1) };
    expect_refusal(network, refund, error.into());
}

#[test]
fn only_the_checkpoints_own_registry_version_shows_that_a_header_is_final() {
    let (network, bundles) = &mut build_network(ProtocolVersion::V2);
    close_chain(network, RETIRED);
    let (refund, version) = (build_refund(network, RETIRED, &bundles[0]), RegistryVersion(2));
    network.apply_change(RegistryChange::RetireChain { chain: RETIRED }).unwrap();
    expect_refusal(network, refund, RefundError::NotRetired { chain: RETIRED, version });

    let (network, bundles) = &mut build_retired_network();
    let mut refund = build_refund(network, RETIRED, &bundles[0]);
    let checkpoint = refund.destination.checkpoint.checkpoint;
    refund.destination.checkpoint =
        checkpoint.sign(network.registry.get_network(), &derive_key("chain", 0));
    let error =
        ClaimError::from(CertificateError::InvalidSignature { sequence: checkpoint.sequence });
    assert_eq!(verify_refunds(network, 0, vec![refund]).unwrap_err(), error.into());
}

#[test]
fn only_an_upgraded_source_refunds_its_own_exit() {
    let (network, bundles) = &mut build_retired_network();
    let refund = build_refund(network, RETIRED, &bundles[0]);
    let expected = RefundError::WrongRoute { chain: ChainId(2), destination: RETIRED };
    assert_eq!(verify_refunds(network, 2, vec![refund]).unwrap_err(), expected.into());

    for (upgraded, is_valid) in [(0, true), (2, false)] {
        let (network, bundles) = &mut build_network(ProtocolVersion::V1);
        network.upgrade_chains([upgraded]);
        retire_chain(network, RETIRED);
        let refund = build_refund(network, RETIRED, &bundles[0]);
        let error = verify_refunds(network, 0, vec![refund]).err();
        let expected = WitnessError::NotUpgraded { chain: SOURCE, version: RegistryVersion(4) };
        assert_eq!(error, (!is_valid).then_some(expected));
    }
}

#[test]
fn a_return_is_not_refunded_and_has_no_refunds_reason() {
    let return_exit = |reason| {
        let mut network =
            TestNetwork::from_version(3, Amount(100), Position(0), ProtocolVersion::V2);
        let mut withdrawal = build_withdrawal(0, 1);
        withdrawal.payment.terms = PaymentTerms::Returnable;
        let bundles = network.certify_withdrawals(1, vec![withdrawal]);
        let mut input = network.build_input(0, bundles, Vec::new());
        input.extension.returns = vec![ClaimReturn { claim_index: 0, reason }];
        network.execute_epoch(0, input).map(|(epoch, _)| (network, epoch))
    };
    let error = return_exit(ReturnReason::RetiredDestination).err();
    assert_eq!(error, Some(EpochError::ForgedRefund { claim_index: 0 }));
    let (network, epoch) = &mut return_exit(ReturnReason::BlockedRecipient).unwrap();
    let bundle =
        ClaimBundle::from_epoch(epoch, &network.certify_headers(&[&epoch.header])[0], &[0]);
    retire_chain(network, RETIRED);
    let refund = build_refund(network, RETIRED, &bundle);
    expect_refusal(network, refund, RefundError::Return(Position(0)));
}

#[test]
fn a_refund_holds_no_unused_node_and_survives_a_key_rotation() {
    let (network, bundles) = &mut build_retired_network();
    let mut refund = build_refund(network, RETIRED, &bundles[2]);
    refund.destination = build_refund(network, RETIRED, &bundles[0]).destination;
    expect_refusal(network, refund, RefundError::UnusedNodes);

    let (network, bundles) = &mut build_retired_network();
    let refund = build_refund(network, RETIRED, &bundles[0]);
    let mut witness = build_witness(network, 0, vec![refund]).unwrap();
    let log = network.rotate_aggregator_key();
    let expected = WitnessError::MissingRetirementProof { sequence: 2 };
    assert_eq!(verify_witness(&network.registry, &witness), Err(expected));
    witness.retirement_proofs = [1, 0].map(|index| log.prove(&[index]).unwrap()).into();
    verify_witness(&network.registry, &witness).unwrap();
}

#[test]
fn a_refunds_leaf_proves_its_return_and_no_credit_of_its_exit() {
    let (network, bundles) = &mut build_retired_network();
    let refund = build_refund(network, RETIRED, &bundles[0]);
    let epoch = verify_refunds(network, 0, vec![refund]).unwrap();
    let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
    let certificate = Arc::new(Certificate { header: epoch.header.clone(), inclusion });
    let (registry, cache) = (&network.registry, &CheckpointCache::default());
    let [exit, other_exit] = [0, 2].map(|index| bundles[index].iterate_exits().next().unwrap());
    let credit =
        ClaimReceipt { certificate, exit: epoch.credits[0], claim_index: 0, proof: Vec::new() };
    assert!(ClaimReceipt { exit, ..credit.clone() }.verify(registry, cache).is_err());
    assert_eq!(ReturnReceipt::from_refund(&other_exit, credit.clone()), None);
    let receipt = ReturnReceipt::from_refund(&exit, credit.clone()).unwrap();
    assert_eq!(receipt.verify(registry, cache), Ok(()));
    assert!(ReturnReceipt { exit: other_exit, ..receipt }.verify(registry, cache).is_err());
    // A server cannot hide the credit from a stream.
    let returns = [ClaimReturn { claim_index: 0, reason: ReturnReason::RetiredDestination }];
    let hidden = EpochTransfers::new(credit.certificate, (vec![exit], &returns), 0);
    assert!(hidden.verify(TransferKind::Credits, registry, cache).is_err());
}

#[test]
fn only_a_closed_chain_is_retired_and_then_for_good() {
    let retirement = RegistryChange::RetireChain { chain: RETIRED };
    let (network, _) = &mut build_network(ProtocolVersion::V1);
    close_chain(network, RETIRED);
    assert_eq!(network.apply_change(retirement.clone()), Err(RegistryError::NoUpgradedChain));
    let (network, _) = &mut build_network(ProtocolVersion::V2);
    let set_active = |is_active| RegistryChange::SetChainActive { chain: RETIRED, is_active };
    network.apply_change(set_active(false)).unwrap();
    assert_eq!(network.apply_change(retirement.clone()), Err(RegistryError::NotClosed(RETIRED)));
    retire_chain(network, RETIRED);
    for change in [retirement, set_active(true), drain_source(RETIRED, None)] {
        assert_eq!(network.apply_change(change), Err(RegistryError::Retired(RETIRED)));
    }
    for successor in [SOURCE, RETIRED] {
        let error = network.apply_change(drain_source(SOURCE, Some(successor)));
        assert_eq!(error, Err(RegistryError::InvalidSuccessor { chain: SOURCE, successor }));
    }
}

fn drain_source(chain: ChainId, successor: Option<ChainId>) -> RegistryChange {
    RegistryChange::SetChainDraining { chain, successor, is_draining: true }
}

fn build_sweep(destination: u32, amounts: &[(u8, u128)]) -> Operation {
    let outputs = amounts.iter().map(|&(wallet, amount)| Output {
        recipient: Address([wallet; 20]),
        terms: OutputTerms::Sweep,
        ..build_withdrawal(destination, amount).to_output(0)
    });
    let action = Action::Withdraw { outputs: outputs.collect() };
    Operation {
        chain: SOURCE,
        transfer_id: TransferId([0; 16]),
        valid_until_ms: 0,
        guard: None,
        action,
    }
}

#[test]
fn a_sweep_goes_only_to_the_successor_in_its_epochs_registry_version() {
    let (network, _) = &mut build_network(ProtocolVersion::V2);
    network.apply_change(drain_source(SOURCE, Some(ChainId(2)))).unwrap();
    let end =
        RegistryChange::SetChainDraining { chain: SOURCE, successor: None, is_draining: false };
    network.apply_change(end).unwrap();
    for (destination, version, is_valid) in
        [(2, 0, false), (2, 1, true), (1, 1, false), (2, 2, false)]
    {
        let signed = build_sweep(destination, &[(7, 1)])
            .sign(network.registry.get_network(), &derive_key("wallet", 0));
        let result = network.registry.check_upgrades(&signed, RegistryVersion(version));
        assert_eq!(
            result.err(),
            (!is_valid).then_some(OperationError::NotSuccessor(ChainId(destination)))
        );
    }
    for index in [0, 1] {
        let mut operation = build_sweep(2, &[(7, 1), (8, 1)]);
        let Action::Withdraw { outputs } = &mut operation.action else { unreachable!() };
        outputs[index].terms = OutputTerms::Final;
        assert_eq!(operation.validate(SOURCE, 3), Err(OperationError::PartialSweep));
    }
}

#[derive(Default)]
struct Balances(BTreeMap<Address, Amount>);

impl LedgerState for Balances {
    fn get_balance(&mut self, wallet: Address, _: TokenId) -> Amount {
        self.0.get(&wallet).copied().unwrap_or_default()
    }
    fn set_balance(&mut self, wallet: Address, _: TokenId, amount: Amount) {
        self.0.insert(wallet, amount);
    }
    fn get_supply(&mut self, _: u32) -> Option<TokenSupply> {
        None
    }
    fn set_supply(&mut self, _: u32, _: TokenSupply) {}
    fn get_record(&mut self, _: Address, _: RecordKey) -> Option<WalletRecord> {
        None
    }
    fn set_record(&mut self, _: Address, _: RecordKey, _: WalletRecord) {}
}

#[test]
fn only_the_authority_sweeps_and_each_output_debits_its_own_recipient() {
    let [authority, first, second] = [9, 7, 8].map(|byte| Address([byte; 20]));
    let balances = BTreeMap::from([authority, first, second].map(|wallet| (wallet, Amount(5))));
    let mut ledger =
        Ledger { chain: SOURCE, token_authority: authority, state: Balances(balances.clone()) };
    for amounts in [&[(8, 1)][..], &[(7, 1), (8, 1)]] {
        let result = ledger.apply_operation(first, &build_sweep(2, amounts), 0);
        assert_eq!(result, Err(LedgerError::NotTokenAuthority(first)));
    }
    let error = ledger.apply_operation(authority, &build_sweep(2, &[(7, 3), (8, 1), (7, 3)]), 0);
    assert!(
        matches!(error, Err(LedgerError::InsufficientBalance { wallet, .. }) if wallet == first)
    );
    assert_eq!(ledger.state.0, balances);
    let sweeps = [build_sweep(2, &[(7, 5), (8, 2)]), build_sweep(2, &[(8, 1)])];
    sweeps.iter().for_each(|sweep| ledger.apply_operation(authority, sweep, 0).unwrap());
    assert_eq!([authority, first, second].map(|wallet| ledger.state.0[&wallet].0), [5, 0, 2]);
    let payment =
        sweeps[1].get_outputs()[0].to_withdrawal(authority, TransferId([0; 16]), 0).payment;
    assert_eq!((payment.sender, payment.recipient, encode(&payment)[80]), (second, second, 32));
    sweeps.iter().rev().for_each(|sweep| ledger.revert_operation(authority, sweep));
    assert_eq!(ledger.state.0, balances);
}
