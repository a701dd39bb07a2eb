//! Targets for the public API: each request and response, as protobuf and as JSON, through its
//! conversion to domain types.

use buffa::Message;
use buttonwood_api::field::{decode_field, encode_field, parse_address};
use buttonwood_api::{
    ClaimWait, NetworkHealth, NetworkInfo, OutputStatus, TransferQuery, TransferStatus, proto,
    read_connect_error, to_connect_error,
};
use buttonwood_messages::aggregator::NetworkStatus;
use buttonwood_messages::chain::ReplicaStatus;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ClaimBundle, NodeId, SignedOperation, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::wallet_keys::OPERATIONS;
use crate::encodings::{generate_encodings, prefix_inputs, select_choice};
use crate::fixture::FIXTURE;

#[derive(Clone, Copy)]
enum Format {
    Protobuf,
    Json,
}

/// A message, with its seeds and with what its receiver does to it.
trait ApiMessage: Message + Serialize + DeserializeOwned {
    fn list_seeds() -> Vec<Self> {
        vec![Self::default()]
    }

    /// Returns whether the conversion succeeds.
    fn convert(self) -> bool {
        true
    }
}

struct Decoder {
    list_seeds: fn(Format) -> Vec<Vec<u8>>,
    run: fn(Format, &[u8]) -> bool,
}

const fn build_decoder<T: ApiMessage>() -> Decoder {
    Decoder {
        list_seeds: |format| {
            let encode_seed = |seed: &T| match format {
                Format::Protobuf => seed.encode_to_vec(),
                Format::Json => serde_json::to_vec(seed).expect("a message has a JSON form"),
            };
            T::list_seeds().iter().map(encode_seed).collect()
        },
        run: |format, input| match format {
            Format::Protobuf => T::decode_from_slice(input).is_ok_and(T::convert),
            Format::Json => serde_json::from_slice(input).is_ok_and(T::convert),
        },
    }
}

macro_rules! define_decoders {
    (converted: $($converted:ident),*; plain: $($plain:ident),*) => {
        $(impl ApiMessage for proto::$plain {})*
        const DECODERS: &[Decoder] =
            &[$(build_decoder::<proto::$converted>(),)* $(build_decoder::<proto::$plain>(),)*];
    };
}

// A `SubmitBatchRequest` holds the requests of all five operations. The `receipts` target covers
// the encoded fields of the plain responses.
define_decoders! {
    converted: SubmitBatchRequest, ClaimBatchRequest, GetBalancesRequest, GetTransferStatusRequest,
        GetTransferStatusResponse, GetNetworkInfoResponse, GetNetworkStatusResponse,
        GetReplicaStatusResponse, Error;
    plain: GetClaimProofRequest, IsClaimedRequest, GetCertificateRequest, GetWitnessRequest,
        ReadEpochsRequest, GetChainGenesisRequest, GetNetworkInfoRequest, GetNetworkStatusRequest,
        GetReplicaStatusRequest, SubscribeRequest, SubmitResponse, SubmitBatchResponse,
        PackedRequest, PackedResponse,
        GetClaimProofResponse, ClaimBatchResponse, IsClaimedResponse, GetBalancesResponse,
        GetCertificateResponse, GetWitnessResponse, ReadEpochsResponse, GetChainGenesisResponse,
        SubscribeResponse, WaitForSettlementRequest, WaitForSettlementResponse,
        WaitForCreditsRequest, WaitForCreditsResponse, GetRecordsRequest, GetRecordsResponse,
        GetChainRulesRequest, GetChainRulesResponse, ConfirmOperationRequest,
        ConfirmOperationResponse,
        GetWalletStatesRequest, GetWalletStatesResponse
}

impl ApiMessage for proto::SubmitBatchRequest {
    fn list_seeds() -> Vec<Self> {
        let seeds = FIXTURE.iterate_operations().chain(&OPERATIONS[..4]).map(|signed| {
            let encoded = proto::Operation { encoded: encode_field(signed), ..Default::default() };
            Self {
                operations: vec![signed.into(), encoded],
                first_id: 1,
                encoded_only: true,
                group_receipts: false,
                share_proofs: false,
                timeout_ms: Some(1),
            }
        });
        seeds.collect()
    }

    fn convert(self) -> bool {
        self.operations.iter().all(|operation| {
            let Ok(signed) = SignedOperation::try_from(operation) else { return false };
            // An encoded withdrawal may have more outputs than the readable form allows.
            let readable = SignedOperation::try_from(&proto::Operation::from(&signed));
            // It also converts a high `s`.
            let signature = signed.signer.parse_signature(&encode(&signed.signature));
            let expected = signature.map(|signature| SignedOperation { signature, ..signed });
            readable.map(|readable| assert_eq!(Some(readable), expected)).is_ok()
        })
    }
}

impl ApiMessage for proto::ClaimBatchRequest {
    fn list_seeds() -> Vec<Self> {
        let claims = FIXTURE.list_bundles().into_iter().map(|bundle| proto::ClaimRequest {
            proof: encode_field(&bundle),
            chain: Some(bundle.destination.0),
            encoded_only: true,
        });
        vec![Self { claims: claims.collect() }]
    }

    fn convert(self) -> bool {
        self.claims.iter().all(|claim| decode_field::<ClaimBundle>("proof", &claim.proof).is_ok())
    }
}

impl ApiMessage for proto::GetBalancesRequest {
    fn list_seeds() -> Vec<Self> {
        let wallet = FIXTURE.origin.chain_genesis.token_authority.to_string();
        let (token, answer_nonce) = (Some("0:0".into()), "07".repeat(16));
        vec![Self { chain: Some(1), wallets: vec![wallet], token, answer_nonce }]
    }

    fn convert(self) -> bool {
        self.wallets.iter().all(|wallet| parse_address("wallets", wallet).is_ok())
    }
}

impl ApiMessage for proto::GetTransferStatusRequest {
    fn list_seeds() -> Vec<Self> {
        FIXTURE.iterate_operations().map(|signed| TransferQuery::from(signed).into()).collect()
    }

    fn convert(self) -> bool {
        TransferQuery::try_from(self).is_ok()
    }
}

impl ApiMessage for proto::GetTransferStatusResponse {
    fn list_seeds() -> Vec<Self> {
        let receipt = FIXTURE.list_operation_receipts().remove(0);
        let outputs = vec![
            OutputStatus::ExitCertified(ClaimWait::ManualClaim),
            OutputStatus::Settled(FIXTURE.list_claim_receipts().remove(0)),
        ];
        let statuses = [TransferStatus::Expired, TransferStatus::Certified { receipt, outputs }];
        statuses.iter().map(Self::from).collect()
    }

    fn convert(self) -> bool {
        TransferStatus::try_from(self).map(|status| status.get_stage()).is_ok()
    }
}

impl ApiMessage for proto::GetNetworkInfoResponse {
    fn list_seeds() -> Vec<Self> {
        let checkpoint = FIXTURE.epochs.last().map(|epoch| &epoch.certificate.inclusion.checkpoint);
        let nodes = vec![(NodeId::Gateway(0), "gateway.invalid:8000".into())];
        vec![Self::new(Some(&FIXTURE.origin.genesis), &FIXTURE.registry, checkpoint, nodes)]
    }

    fn convert(self) -> bool {
        NetworkInfo::try_from(self).is_ok()
    }
}

impl ApiMessage for proto::GetNetworkStatusResponse {
    fn list_seeds() -> Vec<Self> {
        let encodings = generate_encodings::<NetworkStatus>();
        let statuses = encodings.iter().filter_map(|bytes| decode::<NetworkStatus>(bytes).ok());
        statuses.take(8).map(|status| Self::from(&NetworkHealth::from(status))).collect()
    }

    fn convert(self) -> bool {
        NetworkHealth::try_from(self).is_ok()
    }
}

impl ApiMessage for proto::GetReplicaStatusResponse {
    fn list_seeds() -> Vec<Self> {
        let encodings = generate_encodings::<ReplicaStatus>();
        let statuses = encodings.iter().filter_map(|bytes| decode::<ReplicaStatus>(bytes).ok());
        statuses.take(8).map(Self::from).collect()
    }

    fn convert(self) -> bool {
        ReplicaStatus::try_from(self).is_ok()
    }
}

impl ApiMessage for proto::Error {
    fn list_seeds() -> Vec<Self> {
        let error = ApiError::new(ErrorCode::NotSequencer, "cause");
        vec![ApiError { sequencer: Some(1), ..error }.into()]
    }

    fn convert(self) -> bool {
        let received = read_connect_error(&to_connect_error(self.clone()));
        assert_eq!(received.map(ApiError::from), Some(self.into()));
        true
    }
}

fn list_messages(format: Format) -> Vec<Vec<u8>> {
    let decoders = DECODERS.iter().enumerate();
    decoders
        .flat_map(|(index, decoder)| prefix_inputs(index, (decoder.list_seeds)(format)))
        .collect()
}

fn run_message(format: Format, input: &[u8]) -> bool {
    select_choice(DECODERS, input).is_some_and(|(decoder, input)| (decoder.run)(format, input))
}

pub fn list_protobuf_messages() -> Vec<Vec<u8>> {
    list_messages(Format::Protobuf)
}

pub fn run_protobuf(input: &[u8]) -> bool {
    run_message(Format::Protobuf, input)
}

pub fn list_json_messages() -> Vec<Vec<u8>> {
    list_messages(Format::Json)
}

pub fn run_json(input: &[u8]) -> bool {
    run_message(Format::Json, input)
}
