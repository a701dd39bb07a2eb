//! A refund's proof, its witness, and the contents of a retirement file. Whatever is accepted refunds only
//! exits that the retired chain has not claimed.

use std::sync::LazyLock;

use buttonwood_audit::RetirementFile;
use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
use buttonwood_protocol::{
    Amount, ChainId, CheckpointCache, Exit, FinalState, Position, ProtocolVersion, Refund,
    RefundProof, Registry, RegistryChange, Witness, encode, verify_witness,
};

use crate::encodings::decode_canonical;

const SOURCE: ChainId = ChainId(0);
const RETIRED: ChainId = ChainId(1);
const IS_VALID: &str = "the fixture is valid";

struct RefundFixture {
    registry: Registry,
    unclaimed_exits: Vec<Exit>,
    inputs: Vec<Vec<u8>>,
}

static FIXTURE: LazyLock<RefundFixture> = LazyLock::new(|| {
    let mut network = TestNetwork::from_version(2, Amount(100), Position(0), ProtocolVersion::V2);
    let mut bundles = network.certify_withdrawals(0, vec![build_withdrawal(1, 1); 3]);
    let input = network.build_input(1, vec![bundles.remove(1)], Vec::new());
    let header = network.execute_epoch(1, input).expect(IS_VALID).0.header;
    let pause = RegistryChange::SetChainActive { chain: RETIRED, is_active: false };
    for change in [pause.clone(), pause, RegistryChange::RetireChain { chain: RETIRED }] {
        network.apply_change(change).expect(IS_VALID);
    }
    let checkpoint = network.certify_headers(&[&header]).remove(0).checkpoint;
    let headers = Vec::from_iter(network.states.iter().map(|state| state.get_header().clone()));
    let state = FinalState::new(checkpoint, &headers, RETIRED).expect(IS_VALID);
    let (mut input, mut inputs) = (network.build_input(0, Vec::new(), Vec::new()), Vec::new());
    for bundle in &bundles {
        let proof = RefundProof::new(&state, &mut network.states[1].nullifiers, bundle.clone());
        let proof = proof.expect(IS_VALID);
        input
            .extension
            .refunds
            .push(build_refund(proof.clone(), &network.registry).expect(IS_VALID));
        inputs.push(encode(&proof));
    }
    inputs.push(encode(&network.execute_epoch(0, input).expect(IS_VALID).1));
    let unclaimed_exits = bundles.iter().flat_map(|bundle| bundle.iterate_exits()).collect();
    inputs.push(encode(&RetirementFile {
        network: network.registry.get_network(),
        header,
        holdings: Vec::new(),
        nullifiers: network.states[1].nullifiers.list_entries(),
        unclaimed_exits: bundles,
    }));
    RefundFixture { registry: network.registry, unclaimed_exits, inputs }
});

fn build_refund(proof: RefundProof, registry: &Registry) -> Option<Refund> {
    let bundle = proof.clone().verify(SOURCE, registry, &CheckpointCache::default()).ok()?;
    Some(Refund::new(&proof.destination, bundle).expect("a verified proof yields a refund"))
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    FIXTURE.inputs.clone()
}

pub fn run_input(input: &[u8]) -> bool {
    let RefundFixture { registry, unclaimed_exits, .. } = &*FIXTURE;
    let proof = decode_canonical(input).and_then(|proof| build_refund(proof, registry));
    let witness =
        decode_canonical::<Witness>(input).filter(|it| verify_witness(registry, it).is_ok());
    let refunds = proof.iter().chain(witness.iter().flat_map(|it| &it.input.extension.refunds));
    assert!(refunds.flat_map(Refund::iterate_exits).all(|exit| unclaimed_exits.contains(&exit)));
    assert!(RetirementFile::decode(input).is_err());
    let nullifiers = decode_canonical::<RetirementFile>(input).and_then(|file| {
        assert_eq!(RetirementFile::decode(&file.encode(None)).ok(), Some((file.clone(), None)));
        file.open_nullifiers(&file.header)
    });
    proof.is_some()
        || witness.is_some()
        || nullifiers.is_some_and(|mut it| it.list_gaps(SOURCE).is_ok())
}
