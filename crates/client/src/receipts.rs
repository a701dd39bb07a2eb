//! Asks one chain alone, and with proofs, whether operations have executed or exits are credited.

use std::sync::Arc;

use buttonwood_api::field::{decode_field, decode_optional_field};
use buttonwood_api::proto;
use buttonwood_messages::ApiError;
use buttonwood_messages::batch_receipts::MAX_PROVEN_ITEMS;
use buttonwood_protocol::{
    Address, BatchReceipt, ChainId, Hash, Height, OperationReceipt, Position, ReceiptLog,
    TransferId,
};

use crate::failure::{Failure, accept_field, check_match};
use crate::server::Server;
use crate::{Client, TransferQuery};

/// An operation or a credit in a certified epoch. The proof covers only `hash`, so compare that with
/// the expected operation's content hash, or the expected exit's leaf hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenItem {
    pub height: Height,
    pub hash: Hash,
}

#[derive(Clone, Copy)]
enum ItemQuery<'a> {
    Operations { sender: Address, transfer_ids: &'a [TransferId] },
    Credits { source: ChainId, positions: &'a [Position] },
}

impl Client {
    /// Returns the operation's receipt, or `None` if no committed epoch has it. It needs only
    /// `source`. Check a local operation's receipt with `OperationReceipt::is_for`.
    pub async fn get_receipt(
        &self,
        source: ChainId,
        sender: Address,
        transfer_id: TransferId,
    ) -> Result<Option<OperationReceipt>, ApiError> {
        let call = self.caller.call(Some(source), |server| async move {
            let request = proto::GetReceiptRequest {
                source: Some(source.0),
                sender: sender.to_string(),
                transfer_id: transfer_id.to_string(),
            };
            let response = server.stub.get_receipt(request).await?.into_owned();
            let receipt = accept_field(decode_optional_field("encoded", &response.encoded))?;
            if let Some(receipt) = &receipt {
                let query = TransferQuery { source, sender, transfer_id, valid_until_ms: None };
                self.verify_queried_receipt(&server, query, receipt).await?;
            }
            Ok(receipt)
        });
        call.await
    }

    /// Returns `None` for each id that no committed epoch of `source` has.
    pub async fn prove_operations(
        &self,
        source: ChainId,
        sender: Address,
        transfer_ids: &[TransferId],
    ) -> Result<Vec<Option<ProvenItem>>, ApiError> {
        self.prove_items(source, ItemQuery::Operations { sender, transfer_ids }, transfer_ids.len())
            .await
    }

    /// Returns `None` for each position of `source` that `destination` has not claimed.
    pub async fn prove_credits(
        &self,
        destination: ChainId,
        source: ChainId,
        positions: &[Position],
    ) -> Result<Vec<Option<ProvenItem>>, ApiError> {
        self.prove_items(destination, ItemQuery::Credits { source, positions }, positions.len())
            .await
    }

    async fn prove_items(
        &self,
        chain: ChainId,
        query: ItemQuery<'_>,
        item_count: usize,
    ) -> Result<Vec<Option<ProvenItem>>, ApiError> {
        let (mut answers, mut start) = (vec![None; item_count], 0);
        while let Some(offset) = answers[start..].iter().position(Option::is_none) {
            start += offset;
            let indexes = &Vec::from_iter(
                (start..item_count)
                    .filter(|index| answers[*index].is_none())
                    .take(MAX_PROVEN_ITEMS),
            );
            let call = self
                .caller
                .call(Some(chain), |server| self.fetch_answers(server, chain, query, indexes));
            for (request_index, answer) in call.await? {
                answers[indexes[request_index as usize]] = Some(answer);
            }
        }
        Ok(answers.into_iter().flatten().collect())
    }

    /// Returns at least one answer, each with its index in `indexes`.
    async fn fetch_answers(
        &self,
        server: Arc<Server>,
        chain: ChainId,
        query: ItemQuery<'_>,
        indexes: &[usize],
    ) -> Result<Vec<(u32, Option<ProvenItem>)>, Failure> {
        let response = match query {
            ItemQuery::Operations { sender, transfer_ids } => {
                let transfer_ids =
                    indexes.iter().map(|index| transfer_ids[*index].to_string()).collect();
                let request = proto::ProveOperationsRequest {
                    source: Some(chain.0),
                    sender: sender.to_string(),
                    transfer_ids,
                    ..Default::default()
                };
                server.stub.prove_operations(request).await?.into_owned()
            }
            ItemQuery::Credits { source, positions } => {
                let positions = indexes.iter().map(|index| positions[*index].0).collect();
                let request = proto::ProveCreditsRequest {
                    destination: Some(chain.0),
                    source: Some(source.0),
                    positions,
                };
                server.stub.prove_credits(request).await?.into_owned()
            }
        };
        let mut answers =
            Vec::from_iter(response.absent_indexes.into_iter().map(|index| (index, None)));
        for message in response.receipts {
            let receipt: BatchReceipt = accept_field(decode_field("receipts", &message.encoded))?;
            let header = &receipt.certificate.header;
            let is_match = header.chain == chain
                && (receipt.log == ReceiptLog::Credits)
                    == matches!(query, ItemQuery::Credits { .. })
                && receipt.items.len() == message.request_indexes.len();
            check_match(is_match, "a receipt")?;
            self.verifier.verify(&server, |keys, cache| receipt.verify(keys, cache)).await?;
            let items = receipt
                .items
                .iter()
                .map(|&(_, hash)| Some(ProvenItem { height: header.height, hash }));
            answers.extend(message.request_indexes.into_iter().zip(items));
        }
        let max_index = answers.iter().map(|answer| answer.0 as usize).max();
        check_match(max_index.is_some_and(|index| index < indexes.len()), "the items' indexes")?;
        Ok(answers)
    }
}
