//! Golden bytes of the messages between nodes and of the protocol's types.
//!
//! They cover what the schema cannot see: the Borsh library, and encoders written by hand.

use std::path::Path;

use buttonwood_delivery::wire::DeliveryService;
use buttonwood_fuzz::encodings::generate_encodings;
use buttonwood_messages::aggregator::AggregatorService;
use buttonwood_messages::chain::{ChainRequest, ChainService};
use buttonwood_messages::checker::ForwardedCheckerService;
use buttonwood_node::MembershipUpdate;
use buttonwood_protocol::{
    Attestation, ClaimBundle, ClaimReceipt, DecodeError, EpochTransfers, Genesis, OperationReceipt,
    ProtocolVersion, RegistryEntry, ReturnReceipt, SignedOperation, Witness, decode, encode,
};
use buttonwood_replication::fuzzing::ReplicaMessage;
use buttonwood_transport::fuzzing::{ClientHelloBody, ServerHelloBody};
use buttonwood_transport::{Message, Service};

use super::{check_released_lines, write_lines};

const SAMPLES_FILE: &str = "samples.txt";
/// For each value of the first two bytes, which are usually enum tags.
const MAX_SAMPLES_PER_PREFIX: usize = 2;
/// Their samples have the layout of version 1 with arbitrary version bytes, which they decoded and then refused.
const RELEASES_WITH_ONE_WITNESS_LAYOUT: [&str; 3] = ["0.1.0", "0.2.0", "0.3.0"];

struct Codec {
    name: &'static str,
    generate_samples: fn() -> Vec<Vec<u8>>,
    reencode_sample: fn(&[u8]) -> Result<Vec<u8>, DecodeError>,
}

const fn build_codec<T: Message>(name: &'static str) -> Codec {
    let reencode_sample = |bytes: &[u8]| decode::<T>(bytes).map(|value| encode(&value));
    Codec { name, generate_samples: generate_encodings::<T>, reencode_sample }
}

const CODECS: &[Codec] = &[
    build_codec::<ClientHelloBody>("client-hello"),
    build_codec::<ServerHelloBody>("server-hello"),
    build_codec::<ReplicaMessage>("replica-message"),
    build_codec::<MembershipUpdate>("membership-update"),
    build_codec::<<AggregatorService as Service>::Request>("aggregator-request"),
    build_codec::<<AggregatorService as Service>::Response>("aggregator-response"),
    build_codec::<ChainRequest>("chain-request"),
    build_codec::<<ChainService as Service>::Response>("chain-response"),
    build_codec::<<ForwardedCheckerService as Service>::Request>("checker-request"),
    build_codec::<<ForwardedCheckerService as Service>::Response>("checker-response"),
    build_codec::<<DeliveryService as Service>::Request>("delivery-request"),
    build_codec::<<DeliveryService as Service>::Response>("delivery-response"),
    build_codec::<Genesis>("genesis"),
    build_codec::<RegistryEntry>("registry-entry"),
    build_codec::<SignedOperation>("operation"),
    build_codec::<OperationReceipt>("operation-receipt"),
    build_codec::<ClaimBundle>("claim-bundle"),
    build_codec::<ClaimReceipt>("claim-receipt"),
    Codec { generate_samples: generate_witnesses, ..build_codec::<Witness>("witness") },
    build_codec::<ReturnReceipt>("return-receipt"),
    Codec { generate_samples: generate_attestations, ..build_codec::<Attestation>("attestation") },
    Codec { generate_samples: generate_epochs, ..build_codec::<EpochTransfers>("epoch-transfers") },
];

fn generate_values<T: Message>() -> impl Iterator<Item = T> {
    generate_encodings::<T>().into_iter().map(|bytes| decode(&bytes).unwrap())
}

/// A later release may give another layout to a version that this one refuses.
fn generate_witnesses() -> Vec<Vec<u8>> {
    let mut samples = generate_encodings::<Witness>();
    samples.retain(|bytes| ProtocolVersion::try_from(bytes[0]).is_ok());
    samples
}

/// The generator never sets the high bit that announces returns, here and in the next function.
fn generate_attestations() -> Vec<Vec<u8>> {
    let values = generate_values::<Attestation>().zip(0..);
    values.map(|(value, return_count)| encode(&Attestation { return_count, ..value })).collect()
}

fn generate_epochs() -> Vec<Vec<u8>> {
    let returned_claims = Vec::from_iter(generate_values().take(2));
    let values = generate_values::<EpochTransfers>();
    values
        .map(|it| encode(&EpochTransfers { returned_claims: returned_claims.clone(), ..it }))
        .collect()
}

/// Writes one line for each sample: the codec's name and the bytes in hexadecimal.
pub fn write_samples(release: &Path) {
    let mut lines = Vec::new();
    for Codec { name, generate_samples, .. } in CODECS {
        let mut samples = generate_samples();
        assert!(!samples.is_empty(), "no sample of {name} was generated");
        samples.sort();
        let groups = samples.chunk_by(|left, right| left.get(..2) == right.get(..2));
        let samples = groups.flat_map(|group| group.iter().rev().take(MAX_SAMPLES_PER_PREFIX));
        lines.extend(samples.map(|bytes| format!("{name} {}", hex::encode(bytes))));
    }
    write_lines(&release.join(SAMPLES_FILE), lines);
}

#[test]
fn every_released_sample_decodes_and_encodes_to_the_same_bytes() {
    check_released_lines(SAMPLES_FILE, |release, line| {
        let (name, sample) = line.split_once(' ').unwrap();
        let mut sample = hex::decode(sample).unwrap();
        if name == "witness"
            && RELEASES_WITH_ONE_WITNESS_LAYOUT.iter().any(|it| release.ends_with(it))
        {
            sample[0] = sample[0].min(ProtocolVersion::V1.to_number());
        }
        let codec = CODECS.iter().find(|codec| codec.name == name);
        codec.is_some_and(|codec| (codec.reencode_sample)(&sample).is_ok_and(|it| it == sample))
    });
}
