//! Signs the answers that no header commits to, so that no gateway can forge them.

use std::time::Duration;

use buttonwood_messages::batch_receipts::{LookUpOperations, MAX_PROVEN_ITEMS};
use buttonwood_messages::chain::Balances;
use buttonwood_messages::packed::PackedOperations;
use buttonwood_messages::signed_answers::{ConfirmOperation, ConfirmedOutcome, GetSignedBalances};
use buttonwood_messages::wallet_records::GetRecords;
use buttonwood_messages::{ApiError, ErrorCode, check_length};
use buttonwood_protocol::{Answer, AnswerNonce, AnswerSignature, LookupResult};

use super::Call;

const SIGNING_COST: Duration = Duration::from_micros(30);
/// To hash one balance, or as many bytes of an operation.
const BALANCE_COST: Duration = Duration::from_nanos(50);
const BALANCE_BYTES: usize = 24;

impl Call<'_> {
    pub(super) async fn confirm_operation(
        &self,
        call: ConfirmOperation,
    ) -> Result<ConfirmedOutcome, ApiError> {
        let mut part = PackedOperations::default();
        part.add_encoding(&call.encoded);
        let results = self.submit_parts(vec![part], call.refuse_until_ms).await?.remove(0);
        let mut results = results.into_results(1).expect("this chain's results are well-formed");
        let error = match results.remove(0) {
            Ok(receipt) => return Ok(ConfirmedOutcome::Executed(receipt)),
            // An operation for another chain may yet execute there.
            Err(error) if error.is_retriable() || error.code == ErrorCode::WrongChain => {
                return Err(error);
            }
            Err(error) => error,
        };
        let (sign, cost) = (self.open_signer(call.nonce)?, estimate_cost(call.encoded.len()));
        let sign_refusal = move || {
            let signature = sign(call.build_answer(&error));
            Ok(ConfirmedOutcome::Refused(error, signature))
        };
        self.epochs.run_work(self.client, cost, sign_refusal).await
    }

    pub(super) async fn get_signed_balances(
        &self,
        call: GetSignedBalances,
    ) -> Result<(Balances, AnswerSignature), ApiError> {
        let balances = self.get_balances(call.request.clone()).await?;
        let item_count: usize = balances.wallets.iter().map(|holdings| 1 + holdings.len()).sum();
        let (sign, cost) =
            (self.open_signer(call.nonce)?, estimate_cost(BALANCE_BYTES * item_count));
        let sign_balances = move || {
            let signature = sign(call.build_answer(&balances));
            Ok((balances, signature))
        };
        self.epochs.run_work(self.client, cost, sign_balances).await
    }

    pub(super) async fn look_up_operations(
        &self,
        LookUpOperations { query, nonce }: LookUpOperations,
    ) -> Result<(LookupResult, AnswerSignature), ApiError> {
        check_length("transfer_ids", query.transfer_ids.len(), MAX_PROVEN_ITEMS)?;
        self.confirm_recency().await?;
        self.confirm_certified_height().await?;
        let certified_timestamp_ms =
            self.epochs.get_certification().get_certified_header().timestamp_ms;
        let (wallet, keys) = (query.sender, query.record_keys.clone());
        let records = if keys.is_empty() {
            Vec::new()
        } else {
            self.get_records(GetRecords { wallet, keys }).await?
        };
        let keys = Vec::from_iter(query.transfer_ids.iter().map(|id| (wallet, *id)));
        let mut heights = Vec::with_capacity(keys.len());
        for location in self.epochs.find_operations(self.client, &keys).await?.results {
            heights.push(self.omit_if_void(location?).await?.map(|location| location.height));
        }
        let result = LookupResult { certified_timestamp_ms, records, heights };
        let (sign, cost) = (self.open_signer(nonce)?, estimate_cost(BALANCE_BYTES * keys.len()));
        let sign_result = move || {
            let signature = sign(Answer::Lookup { query: &query, result: &result });
            Ok((result, signature))
        };
        self.epochs.run_work(self.client, cost, sign_result).await
    }

    fn open_signer(
        &self,
        nonce: AnswerNonce,
    ) -> Result<impl Fn(Answer) -> AnswerSignature + use<>, ApiError> {
        let chain = &self.sequencer.chain;
        let registry = chain.context.registry.get();
        let key = registry.get_chain(chain.id).and_then(|record| chain.keys.get_key(record.key));
        let key = key.ok_or_else(|| {
            let message = format!("the sequencer of chain {} lacks its current key", chain.id);
            ApiError::new(ErrorCode::ChainStopped, message)
        })?;
        let header_hash = self.epochs.get_certification().get_certified_header().compute_hash();
        let signer = (registry.get_network(), chain.id);
        Ok(move |answer: Answer| answer.sign(signer, nonce, header_hash, &key))
    }
}

fn estimate_cost(byte_count: usize) -> Duration {
    SIGNING_COST + BALANCE_COST * (byte_count / BALANCE_BYTES) as u32
}
