//! [`HubClient`]: the calls with which a chain that runs other software gets its epochs certified.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_api::field::{check_length, decode_field, encode_field};
use buttonwood_api::limits::MAX_HUB_PAYLOAD_BYTES;
use buttonwood_api::proto;
use buttonwood_messages::ApiError;
use buttonwood_messages::aggregator::{AttestedHeader, Certifications, ChainView};
use buttonwood_protocol::{
    Attestation, Certificate, ChainId, CheckpointInclusion, EpochHeader, Hash, HubAuthorization,
    HubMethod, HubNonce, RegistryVersion, SecretKey, SignedHeader, Witness,
};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;

use crate::Client;
use crate::failure::{Failure, accept_field, check_match};
use crate::server::Server;

const MAX_CONCURRENT_PROOF_REQUESTS: usize = 4;

/// By the version of the aggregator's key, and the checkpoint's sequence. Fetching them can take
/// longer than an attempt, so a call does that first, and its attempts share them.
type RetirementProofs = Mutex<BTreeMap<(RegistryVersion, u64), Vec<Hash>>>;

/// Signs each call with its chain's key. The client's URLs must include a gateway.
#[derive(Clone)]
pub struct HubClient {
    client: Client,
    chain: ChainId,
    key: SecretKey,
}

impl HubClient {
    pub fn new(client: Client, chain: ChainId, chain_key: SecretKey) -> Self {
        Self { client, chain, key: chain_key }
    }

    /// Makes one attempt, with a new nonce, and returns the encoded result.
    async fn send_request(
        &self,
        server: &Server,
        method: HubMethod,
        payload: Bytes,
    ) -> Result<Bytes, Failure> {
        check_length("payload", payload.len(), MAX_HUB_PAYLOAD_BYTES)
            .map_err(Failure::from_error)?;
        let time_ms = self.client.compute_valid_until_ms(Duration::ZERO).await;
        let nonce =
            HubNonce { time_ms: time_ms.map_err(Failure::from_error)?, random: rand::random() };
        let (hash, network) = (method.compute_request_hash(&payload), self.client.get_network_id());
        let authorization = HubAuthorization::sign(self.chain, nonce, hash, network, &self.key);
        let request = proto::HubRequest { authorization: encode_field(&authorization), payload };
        let stub = &server.stub;
        let response = match method {
            HubMethod::GetChainView => stub.get_chain_view(request).await,
            HubMethod::CheckWitness => stub.check_witness(request).await,
            HubMethod::SubmitHeaders => stub.submit_headers(request).await,
            HubMethod::GetRetirementProof => stub.get_retirement_proof(request).await,
        };
        Ok(response?.into_owned().encoded)
    }

    /// Returns the chain's certified header, its exit quota and the latest checkpoint time.
    pub async fn get_chain_view(&self) -> Result<ChainView, ApiError> {
        let call = self.client.caller.call(None, |server| async move {
            let reply = self.send_request(&server, HubMethod::GetChainView, Bytes::new()).await?;
            let view: ChainView = accept_field(decode_field("encoded", &reply))?;
            if let Some(inclusion) = view.inclusions.last() {
                self.verify_inclusion(&server, &view.header, inclusion).await?;
            } else {
                let registry = self.client.get_registry();
                let first = registry.get_first_header(self.chain);
                check_match(first == Some(&view.header), "the first header")?;
            }
            Ok(view)
        });
        call.await
    }

    async fn verify_inclusion(
        &self,
        server: &Server,
        header: &EpochHeader,
        inclusion: &CheckpointInclusion,
    ) -> Result<Certificate, Failure> {
        let certificate = Certificate { header: header.clone(), inclusion: inclusion.clone() };
        self.client.verify_certificate(server, &certificate, self.chain, None).await?;
        Ok(certificate)
    }

    /// Returns the path that a witness or claim proof needs for the checkpoint `sequence`, which is
    /// empty unless its key is retired in the client's registry.
    pub async fn get_retirement_proof(&self, sequence: u64) -> Result<Vec<Hash>, ApiError> {
        if !self.client.get_registry().is_checkpoint_key_retired(sequence) {
            return Ok(Vec::new());
        }
        let call = self.client.caller.call(None, |server| async move {
            let method = HubMethod::GetRetirementProof;
            let reply = self.send_request(&server, method, encode_field(&sequence)).await?;
            accept_field(decode_field("encoded", &reply))
        });
        call.await
    }

    /// Returns the registry's threshold of attestations. It sets the witness's `retirement_proofs`.
    pub async fn check_witness(&self, witness: &Witness) -> Result<Vec<Attestation>, ApiError> {
        let proofs = &RetirementProofs::default();
        self.fetch_retirement_proofs(witness, proofs).await?;
        let call = self.client.caller.call(None, |server| async move {
            self.request_attestations(&server, witness, proofs).await
        });
        call.await
    }

    /// Returns the `retirement_proofs` of `witness`, and fetches only those that `proofs` lacks.
    async fn fetch_retirement_proofs(
        &self,
        witness: &Witness,
        proofs: &RetirementProofs,
    ) -> Result<Vec<Vec<Hash>>, ApiError> {
        let registry = self.client.get_registry();
        let (_, key_version) = registry.get_aggregator_key();
        let sequences =
            witness.input.iterate_checkpoints().map(|signed| signed.checkpoint.sequence);
        let retired = sequences.filter(|sequence| registry.is_checkpoint_key_retired(*sequence));
        let keys = Vec::from_iter(retired.map(|sequence| (key_version, sequence)));
        let missing_keys = BTreeSet::from_iter(
            keys.iter().copied().filter(|key| !proofs.lock().contains_key(key)),
        );
        let fetch_proof = |key: (RegistryVersion, u64)| async move {
            self.get_retirement_proof(key.1)
                .await
                .map(|proof| drop(proofs.lock().insert(key, proof)))
        };
        let missing_keys = stream::iter(Vec::from_iter(missing_keys.into_iter().map(Ok)));
        missing_keys.try_for_each_concurrent(MAX_CONCURRENT_PROOF_REQUESTS, fetch_proof).await?;
        let proofs = proofs.lock();
        Ok(keys.iter().map(|key| proofs[key].clone()).collect())
    }

    async fn request_attestations(
        &self,
        server: &Server,
        witness: &Witness,
        proofs: &RetirementProofs,
    ) -> Result<Vec<Attestation>, Failure> {
        let mut witness = Witness { retirement_proofs: Vec::new(), ..witness.clone() };
        if witness.input.iterate_checkpoints().next().is_some() {
            self.client.verifier.refresh_network_info(server).await?;
        }
        let retirement_proofs = self.fetch_retirement_proofs(&witness, proofs).await;
        witness.retirement_proofs = retirement_proofs.map_err(Failure::from_error)?;
        let reply = self.send_request(server, HubMethod::CheckWitness, encode_field(&witness));
        accept_field(decode_field("encoded", &reply.await?))
    }

    /// Submits consecutive headers, and returns the certificates of at least the first. A header
    /// that is certified gets its original certificate.
    pub async fn submit_headers(
        &self,
        headers: &[AttestedHeader],
    ) -> Result<Vec<Certificate>, ApiError> {
        let call = self
            .client
            .caller
            .call(None, |server| async move { self.request_certificates(&server, headers).await });
        call.await
    }

    async fn request_certificates(
        &self,
        server: &Server,
        headers: &[AttestedHeader],
    ) -> Result<Vec<Certificate>, Failure> {
        let reply = self.send_request(server, HubMethod::SubmitHeaders, encode_field(&headers));
        let Certifications { inclusions, .. } =
            accept_field(decode_field("encoded", &reply.await?))?;
        check_match((1..=headers.len()).contains(&inclusions.len()), "the number of inclusions")?;
        let mut certificates = Vec::new();
        for (attested, inclusion) in headers.iter().zip(&inclusions) {
            certificates
                .push(self.verify_inclusion(server, &attested.signed.header, inclusion).await?);
        }
        Ok(certificates)
    }

    /// Has `witness` checked, signs its `header` and submits that. The caller must have made the
    /// epoch durable: signing two headers for one height is equivocation.
    pub async fn certify_epoch(
        &self,
        witness: &Witness,
        header: EpochHeader,
    ) -> Result<Certificate, ApiError> {
        let signed = &SignedHeader::sign(header, self.client.get_network_id(), &self.key);
        let proofs = &RetirementProofs::default();
        self.fetch_retirement_proofs(witness, proofs).await?;
        let call = self.client.caller.call(None, |server| async move {
            let attestations = self.request_attestations(&server, witness, proofs).await?;
            let headers = [AttestedHeader { signed: signed.clone(), attestations }];
            Ok(self.request_certificates(&server, &headers).await?.remove(0))
        });
        call.await
    }
}
