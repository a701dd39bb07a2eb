//! Targets for the traffic between nodes: handshakes, frames and every service's messages.

use buttonwood_delivery::wire::{PublisherService, RelayRequest, SubscriptionService};
use buttonwood_messages::aggregator::AggregatorService;
use buttonwood_messages::chain::{ChainRequest, ChainService, ClientRequest};
use buttonwood_messages::checker::CheckerService;
use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_protocol::{ChainId, ClaimedExit, LedgerBatch, decode};
use buttonwood_replication::fuzzing::ReplicaMessage;
use buttonwood_transport::fuzzing::{
    ClientHelloBody, HELLO_VERSION, ServerHelloBody, check_hello, encode_frames, reassemble_frames,
};
use buttonwood_transport::{Message, Service};

use crate::encodings::{decode_canonical, generate_encodings, prefix_inputs, select_choice};

const MAX_FRAME_BYTES: usize = 48 << 20;

struct Decoder {
    list_seeds: fn() -> Vec<Vec<u8>>,
    run: fn(&[u8]) -> bool,
}

const fn build_decoder<T: Message>() -> Decoder {
    Decoder { list_seeds: generate_encodings::<T>, run: |input| decode::<T>(input).is_ok() }
}

/// The rescan service has the messages of the subscription service.
const DECODERS: [Decoder; 11] = [
    Decoder { run: run_replica_message, ..build_decoder::<ReplicaMessage>() },
    Decoder { run: run_client_request, ..build_decoder::<ClientRequest>() },
    Decoder { run: run_relay_request, ..build_decoder::<RelayRequest>() },
    build_decoder::<<ChainService as Service>::Response>(),
    build_decoder::<<SubscriptionService as Service>::Response>(),
    build_decoder::<<AggregatorService as Service>::Request>(),
    build_decoder::<<AggregatorService as Service>::Response>(),
    build_decoder::<<CheckerService as Service>::Request>(),
    build_decoder::<<CheckerService as Service>::Response>(),
    build_decoder::<<PublisherService as Service>::Request>(),
    build_decoder::<<PublisherService as Service>::Response>(),
];

fn run_replica_message(input: &[u8]) -> bool {
    decode_canonical(input).map(ReplicaMessage::convert_for_raft).is_some()
}

fn run_client_request(input: &[u8]) -> bool {
    let Some(ClientRequest { request, .. }) = decode_canonical(input) else { return false };
    if let ChainRequest::SubmitOperations(mut batch) = request {
        batch.operations.retain(|signed| signed.operation.validate(ChainId(0), 3).is_ok());
        LedgerBatch::new(&batch.operations).compute_ledger_hash();
    }
    true
}

/// Delivers the first requested position to each well-formed subscription.
fn run_relay_request(input: &[u8]) -> bool {
    let Ok(RelayRequest::Subscribe { subscriptions, .. }) = decode(input) else { return false };
    for (_, mut subscription) in subscriptions {
        let (position, payment) = (subscription.get_position(), build_withdrawal(0, 1).payment);
        let exits = [ClaimedExit { position, range_start: position, payment }];
        if subscription.is_well_formed() && subscription.accept_bundle(&exits, false).is_ok() {
            assert!(subscription.is_well_formed() && !subscription.contains_position(position));
        }
    }
    true
}

pub fn list_messages() -> Vec<Vec<u8>> {
    let decoders = DECODERS.iter().enumerate();
    decoders.flat_map(|(index, decoder)| prefix_inputs(index, (decoder.list_seeds)())).collect()
}

pub fn run_message(input: &[u8]) -> bool {
    select_choice(&DECODERS, input).is_some_and(|(decoder, input)| (decoder.run)(input))
}

pub fn list_hellos() -> Vec<Vec<u8>> {
    let bodies = [generate_encodings::<ClientHelloBody>(), generate_encodings::<ServerHelloBody>()];
    bodies.iter().flatten().map(|body| [&HELLO_VERSION, &body[..]].concat()).collect()
}

pub fn run_hello(input: &[u8]) -> bool {
    check_hello(input)
}

pub fn list_frames() -> Vec<Vec<u8>> {
    let stream = encode_frames(&[vec![], vec![1; 30], vec![2; 3000], vec![3]]);
    [0, 12, 255].into_iter().flat_map(|size| prefix_inputs(size, [stream.clone()])).collect()
}

/// The first byte sets the size of each read, which must not affect the frames.
pub fn run_frames(input: &[u8]) -> bool {
    let Some((size, stream)) = input.split_first() else { return false };
    let frames = reassemble_frames(stream, usize::from(*size) + 1, MAX_FRAME_BYTES);
    assert_eq!(frames, reassemble_frames(stream, usize::MAX, MAX_FRAME_BYTES));
    !frames.is_empty()
}
