//! Targets for the traffic between nodes: handshakes, frames and every service's messages.

use buttonwood_delivery::wire::{
    BundleBody, EpochContext, RouterMessage, RouterRequest, decode_bundle,
};
use buttonwood_messages::aggregator::AggregatorService;
use buttonwood_messages::chain::{ChainRequest, ChainService, ClientRequest};
use buttonwood_messages::checker::CheckerService;
use buttonwood_protocol::{ChainId, LedgerBatch, decode, encode};
use buttonwood_replication::fuzzing::ReplicaMessage;
use buttonwood_transport::fuzzing::{
    ClientHelloBody, ServerHelloBody, check_hello, encode_frames, encode_hello_versions,
    reassemble_frames,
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

const DECODERS: [Decoder; 10] = [
    Decoder { run: run_replica_message, ..build_decoder::<ReplicaMessage>() },
    Decoder { run: run_client_request, ..build_decoder::<ClientRequest>() },
    Decoder { run: run_router_request, ..build_decoder::<RouterRequest>() },
    build_decoder::<<ChainService as Service>::Response>(),
    build_decoder::<RouterMessage>(),
    build_decoder::<<AggregatorService as Service>::Request>(),
    build_decoder::<<AggregatorService as Service>::Response>(),
    build_decoder::<<CheckerService as Service>::Request>(),
    build_decoder::<<CheckerService as Service>::Response>(),
    Decoder { run: run_bundle, ..build_decoder::<(EpochContext, BundleBody)>() },
];

fn run_replica_message(input: &[u8]) -> bool {
    decode_canonical(input).map(ReplicaMessage::convert_for_raft).is_some()
}

fn run_client_request(input: &[u8]) -> bool {
    let Some(ClientRequest { request, .. }) = decode_canonical(input) else { return false };
    if let ChainRequest::SubmitOperations(mut batch) = request {
        batch.operations.retain(|signed| signed.operation.validate(ChainId(0), 3).is_ok());
        LedgerBatch::new(&batch.operations, 0).compute_ledger_hash();
    }
    true
}

fn run_router_request(input: &[u8]) -> bool {
    let Ok(request) = decode(input) else { return false };
    if let RouterRequest::Send { messages, .. } = request {
        for addressed in messages.iter().filter(|addressed| addressed.message.is_well_formed()) {
            assert!(addressed.message.get_ranges().iter().all(|range| range.start < range.end));
        }
    }
    true
}

fn run_bundle(input: &[u8]) -> bool {
    let Ok((context, body)) = decode::<(EpochContext, BundleBody)>(input) else { return false };
    let decoded =
        decode_bundle((context.source.chain, ChainId(0)), &encode(&context), &encode(&body));
    assert!(
        decoded
            .is_none_or(|(bundle, range, _)| range.start < range.end && bundle.exits == body.exits)
    );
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
    bodies.iter().flatten().map(|body| [&encode_hello_versions(), &body[..]].concat()).collect()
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
