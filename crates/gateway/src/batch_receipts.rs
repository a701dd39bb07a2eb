//! The calls that prove operations or credits from one chain alone.

use buttonwood_api::field::{check_length, encode_field, parse_address, parse_chain, parse_text};
use buttonwood_api::proto;
use buttonwood_messages::batch_receipts::{
    LookUpOperations, MAX_PROVEN_ITEMS, ProveCredits, ProveOperations, ProvenItems,
};
use buttonwood_messages::chain::{ClientId, GetOperation, OperationStatus};
use buttonwood_messages::wallet_records::MAX_READ_RECORDS;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{LookupQuery, Position};

use crate::gateway::{CallResult, Gateway};

fn build_response(
    ProvenItems { absent_indexes, receipts }: ProvenItems,
) -> proto::BatchReceiptsResponse {
    let receipts = receipts.into_iter().map(|(request_indexes, receipt)| proto::BatchReceipt {
        request_indexes,
        encoded: encode_field(&receipt),
    });
    proto::BatchReceiptsResponse {
        receipts: receipts.collect(),
        absent_indexes,
        ..Default::default()
    }
}

impl Gateway {
    pub async fn get_receipt(
        &self,
        client: ClientId,
        request: proto::GetReceiptRequest,
    ) -> CallResult<proto::GetReceiptResponse> {
        let source = parse_chain("source", request.source)?;
        let sender = parse_address("sender", &request.sender)?;
        let call =
            GetOperation { sender, transfer_id: parse_text("transfer_id", &request.transfer_id)? };
        match self.call_chain(client, source, 1, call).await? {
            OperationStatus::Unknown { .. } => Ok(proto::GetReceiptResponse::default()),
            OperationStatus::Certified(receipt) => {
                Ok(proto::GetReceiptResponse { encoded: encode_field(&receipt) })
            }
            OperationStatus::Committed { height } => {
                let message = format!(
                    "epoch {height} of chain {source} has the operation, and is not certified yet"
                );
                Err(ApiError::new(ErrorCode::NotCertified, message).into())
            }
        }
    }

    pub async fn prove_operations(
        &self,
        client: ClientId,
        request: proto::ProveOperationsRequest,
    ) -> CallResult<proto::BatchReceiptsResponse> {
        let (source, count) = (parse_chain("source", request.source)?, request.transfer_ids.len());
        check_length("transfer_ids", count, MAX_PROVEN_ITEMS)?;
        let transfer_ids = request.transfer_ids.iter().map(|id| parse_text("transfer_ids", id));
        let call = ProveOperations {
            sender: parse_address("sender", &request.sender)?,
            transfer_ids: transfer_ids.collect::<Result<_, _>>()?,
        };
        if request.answer_nonce.is_empty() {
            return self.call_chain(client, source, count, call).await.map(build_response);
        }
        check_length("record_keys", request.record_keys.len(), MAX_READ_RECORDS)?;
        let record_keys = request.record_keys.iter().map(|key| parse_text("record_keys", key));
        let query = LookupQuery {
            sender: call.sender,
            transfer_ids: call.transfer_ids,
            record_keys: record_keys.collect::<Result<_, _>>()?,
        };
        let call =
            LookUpOperations { query, nonce: parse_text("answer_nonce", &request.answer_nonce)? };
        let item_count = count + request.record_keys.len();
        let (result, signature) =
            Box::pin(self.call_chain(client, source, item_count, call)).await?;
        Ok(proto::BatchReceiptsResponse {
            encoded_lookup: encode_field(&result),
            encoded_signature: encode_field(&signature),
            ..Default::default()
        })
    }

    pub async fn prove_credits(
        &self,
        client: ClientId,
        request: proto::ProveCreditsRequest,
    ) -> CallResult<proto::BatchReceiptsResponse> {
        let (destination, count) =
            (parse_chain("destination", request.destination)?, request.positions.len());
        check_length("positions", count, MAX_PROVEN_ITEMS)?;
        let call = ProveCredits {
            source: parse_chain("source", request.source)?,
            positions: request.positions.into_iter().map(Position).collect(),
        };
        self.call_chain(client, destination, count, call).await.map(build_response)
    }
}
