//! Gets claim proofs, submits claims, and looks one up.

use buttonwood_api::field::{
    check_length, decode_field, decode_optional_field, encode_field, refuse_field, require_field,
};
use buttonwood_api::limits::MAX_CLAIM_PROOF_BYTES;
use buttonwood_api::proto;
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{ClaimProof, GetClaimProof};
use buttonwood_protocol::{
    ChainId, ClaimBundle, ClaimReceipt, Exit, ExitTreeProof, OperationReceipt, Position,
    ReturnReceipt,
};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::Client;
use crate::failure::{Failure, accept_field, check_match};
use crate::server::Server;

/// One result for each exit of a bundle. A returned one has the error `TRANSFER_RETURNED`, with a
/// verified `return_receipt`.
pub type ClaimResults = Vec<Result<ClaimReceipt, ApiError>>;

impl Client {
    /// Returns a verified proof of the exit at `request.position` of `source`.
    pub async fn get_claim_proof(
        &self,
        source: ChainId,
        request: GetClaimProof,
    ) -> Result<ClaimProof, ApiError> {
        let GetClaimProof { position, max_exit_count, exit_root_height } = request;
        let call = self.caller.call(Some(source), |server| async move {
            let request = proto::GetClaimProofRequest {
                source: Some(source.0),
                position: Some(position.0),
                max_exit_count: Some(max_exit_count),
                exit_root_height: exit_root_height.map(|height| height.0),
            };
            let response = server.stub.get_claim_proof(request).await?.into_owned();
            let bundle: ClaimBundle = accept_field(decode_field("proof", &response.proof))?;
            let first_exit = bundle.iterate_exits().next().map(|exit| (exit.source, exit.position));
            check_match(first_exit == Some((source, position)), "proof")?;
            self.verifier.verify(&server, |keys, cache| bundle.clone().verify(keys, cache)).await?;

            let exit_tree_proof: Option<ExitTreeProof> =
                accept_field(decode_optional_field("exit_tree_proof", &response.exit_tree_proof))?;
            let height = exit_tree_proof.as_ref().map(|proof| proof.certificate.header.height);
            check_match(height == exit_root_height, "exit_tree_proof")?;
            if let Some(proof) = &exit_tree_proof {
                check_match(proof.includes_epoch(&bundle.source), "exit_tree_proof")?;
                self.verify_certificate(&server, &proof.certificate, source, height).await?;
            }
            Ok(ClaimProof { bundle, exit_tree_proof })
        });
        call.await
    }

    /// Returns a verified proof of the next automatic exits from `source` to `destination`, at
    /// `from` or later, or `None` if `source` knows of none yet. It leaves out over-quota epochs.
    pub async fn get_incoming_exits(
        &self,
        source: ChainId,
        destination: ChainId,
        from: Position,
    ) -> Result<Option<ClaimBundle>, ApiError> {
        let call = self.caller.call(Some(source), |server| async move {
            let request = proto::GetIncomingExitsRequest {
                source: Some(source.0),
                destination: Some(destination.0),
                from_position: from.0,
            };
            let proof = server.stub.get_incoming_exits(request).await?.into_owned().proof;
            let bundle: Option<ClaimBundle> = accept_field(decode_optional_field("proof", &proof))?;
            let Some(bundle) = bundle else { return Ok(None) };
            let is_match = (bundle.source.chain, bundle.destination) == (source, destination)
                && bundle.exits.first().is_some_and(|exit| exit.position >= from);
            check_match(is_match, "proof")?;
            self.verifier.verify(&server, |keys, cache| bundle.clone().verify(keys, cache)).await?;
            Ok(Some(bundle))
        });
        call.await
    }

    /// Sends `bundle`, unverified, to its destination, and returns one result for each exit. The
    /// outer error means that no exit has a receipt or a final error of its own.
    pub async fn claim(&self, bundle: &ClaimBundle) -> Result<ClaimResults, ApiError> {
        let proof = &encode_field(bundle);
        check_length("proof", proof.len(), MAX_CLAIM_PROOF_BYTES)?;
        // What one attempt has settled outlasts the failure of a later one.
        let outcomes = &Mutex::new(vec![None; bundle.exits.len()]);
        let call = self.caller.call(Some(bundle.destination), |server| async move {
            let results = server.submit_stream.claim(bundle.destination, proof.clone()).await?;
            check_match(results.len() == bundle.exits.len(), "the number of results")?;
            let mut attempt_result = Ok(());
            for (index, (exit, result)) in bundle.iterate_exits().zip(results).enumerate() {
                if outcomes.lock()[index].is_some() {
                    continue;
                }
                match self.read_claim_result(&server, &exit, result).await {
                    Err(failure) if failure.error.is_retriable() => attempt_result = Err(failure),
                    outcome => {
                        outcomes.lock()[index] = Some(outcome.map_err(|failure| failure.error));
                    }
                }
            }
            attempt_result
        });
        let error = call.await.err();
        let outcomes = std::mem::take(&mut *outcomes.lock());
        match error {
            Some(error) if outcomes.iter().all(Option::is_none) => Err(error),
            _ => {
                let complete = |outcome: Option<_>| outcome.or_else(|| error.clone().map(Err));
                Ok(outcomes.into_iter().filter_map(complete).collect())
            }
        }
    }

    async fn read_claim_result(
        &self,
        server: &Server,
        exit: &Exit,
        result: proto::ClaimResult,
    ) -> Result<ClaimReceipt, Failure> {
        if let Some(error) = result.error.into_option() {
            if !error.return_receipt.is_empty() {
                return Err(self.accept_return(server, &error.return_receipt, exit).await?);
            }
            return Err(error.into());
        }
        let receipt = accept_field(decode_field("receipt", &result.receipt.encoded))?;
        self.verify_credit(server, &receipt, exit).await.map(|()| receipt)
    }

    /// Checks that `receipt` proves the credit of `exit` on its destination.
    pub(crate) async fn verify_credit(
        &self,
        server: &Server,
        receipt: &ClaimReceipt,
        exit: &Exit,
    ) -> Result<(), Failure> {
        let is_of_destination = receipt.certificate.header.chain == exit.destination;
        check_match(is_of_destination && receipt.exit == *exit, "the claim receipt")?;
        self.verifier.verify(server, |keys, cache| receipt.verify(keys, cache)).await
    }

    /// Checks that `receipt` proves the return of `exit` by its destination.
    pub(crate) async fn verify_return(
        &self,
        server: &Server,
        receipt: &ReturnReceipt,
        exit: &Exit,
    ) -> Result<(), Failure> {
        check_match(receipt.is_for(exit), "the return receipt")?;
        self.verifier.verify(server, |keys, cache| receipt.verify(keys, cache)).await
    }

    /// Returns the final error `TRANSFER_RETURNED` if `encoded` is a valid return receipt of `exit`.
    pub(crate) async fn accept_return(
        &self,
        server: &Server,
        encoded: &[u8],
        exit: &Exit,
    ) -> Result<Failure, Failure> {
        let receipt: ReturnReceipt = accept_field(decode_field("return_receipt", encoded))?;
        self.verify_return(server, &receipt, exit).await?;
        Ok(Failure::from_error(ApiError::from_return(receipt.into())))
    }

    /// Claims the bundles concurrently, and returns their results in order.
    pub async fn claim_batch(
        &self,
        bundles: &[ClaimBundle],
    ) -> Vec<Result<ClaimResults, ApiError>> {
        join_all(bundles.iter().map(|bundle| self.claim(bundle))).await
    }

    /// Claims one output of a withdrawal, with the proof that its receipt holds.
    pub async fn claim_output(
        &self,
        receipt: &OperationReceipt,
        output_index: usize,
    ) -> Result<ClaimReceipt, ApiError> {
        let bundle = receipt.build_claim_bundle(output_index).ok_or_else(|| {
            refuse_field("output_index", format!("the receipt proves no output {output_index}"))
        })?;
        self.claim(&bundle).await?.pop().expect("there is one result for each exit")
    }

    /// Returns the receipt if the exit at `position` of `source` is credited on `destination`.
    pub async fn get_claim(
        &self,
        destination: ChainId,
        source: ChainId,
        position: Position,
    ) -> Result<Option<ClaimReceipt>, ApiError> {
        let call = self.caller.call(Some(destination), |server| async move {
            let request = proto::IsClaimedRequest {
                destination: Some(destination.0),
                source: Some(source.0),
                position: Some(position.0),
            };
            let response = server.stub.is_claimed(request).await?.into_owned();
            if !accept_field(require_field("claimed", response.claimed))? {
                return Ok(None);
            }
            let receipt: ClaimReceipt =
                accept_field(decode_field("receipt", &response.receipt.encoded))?;
            let exit = Exit { source, position, destination, ..receipt.exit };
            self.verify_credit(&server, &receipt, &exit).await.map(|()| Some(receipt))
        });
        call.await
    }
}
