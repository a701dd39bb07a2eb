//! Bounds what a chain's reply can make its caller hold, because a chain may lie.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use buttonwood_protocol::limits::MAX_CHAINS;
pub(crate) use buttonwood_protocol::read_list;

use crate::chain::{ChainRequest, MAX_REPLY_BALANCES};
use crate::packed::{estimate_item_count, split_operations};

pub(crate) const MAX_REPLY_BYTES: usize = 64 << 20;
/// A caller may copy a text for each operation of a batch.
const MAX_TEXT_BYTES: usize = 2 << 10;
/// A header, a checkpoint and two paths of 64 hashes.
pub(crate) const MAX_CERTIFICATE_BYTES: usize = 5 << 10;
/// An exit and a path of 18 hashes.
const MAX_PROVEN_EXIT_BYTES: usize = 768;
/// A history entry.
const MAX_ENTRY_BYTES: usize = 256;
/// Every reply may have this much more, for an error or its fixed fields.
const BASE_REPLY_BYTES: usize = 64 << 10;
/// A page of a listing, a policy, a claim bundle or the receipt of one operation.
const MAX_LIST_BYTES: usize = 2 << 20;

/// Reads a text, and drops what exceeds [`MAX_TEXT_BYTES`].
pub(crate) fn read_text<R: Read>(reader: &mut R) -> io::Result<String> {
    String::deserialize_reader(reader).map(truncate_text)
}

pub(crate) fn read_optional_text<R: Read>(reader: &mut R) -> io::Result<Option<String>> {
    Ok(Option::deserialize_reader(reader)?.map(truncate_text))
}

fn truncate_text(text: String) -> String {
    text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned()
}

impl ChainRequest {
    /// Returns a size that no honest reply exceeds.
    pub fn compute_max_reply_bytes(&self) -> usize {
        let measure_receipt =
            |exit_count: usize| MAX_CERTIFICATE_BYTES + exit_count.max(2) * MAX_PROVEN_EXIT_BYTES;
        let variable_bytes = match self {
            Self::SubmitOperations(call) => {
                let operations = call.operations.iter();
                operations.map(|signed| measure_receipt(signed.operation.get_outputs().len())).sum()
            }
            Self::SubmitPacked(call) => {
                let operations = call.parts.iter().flat_map(|part| split_operations(&part.bytes));
                operations.map(|it| measure_receipt(it.map_or(1, estimate_item_count))).sum()
            }
            Self::SubmitClaim(call) => call.bundle.exits.len() * measure_receipt(1),
            Self::WaitForCredits(call) => call.exits.len() * measure_receipt(1),
            Self::CallBatch(batch) => return BASE_REPLY_BYTES + batch.max_reply_bytes,
            Self::GetBalances(call) if call.token.is_some() => 32 * call.wallets.len(),
            Self::ConfirmOperation(call) => measure_receipt(estimate_item_count(&call.encoded)),
            Self::GetBalances(_) | Self::GetSignedBalances(_) => 32 * MAX_REPLY_BALANCES,
            Self::ListCertificates(call) => call.max_count as usize * MAX_CERTIFICATE_BYTES,
            Self::ListStatementEntries(call) => call.max_count as usize * MAX_ENTRY_BYTES,
            Self::GetDeliveryReport(_) => 48 * MAX_CHAINS,
            Self::ReadEpochs(_)
            | Self::ReadTransfers(_)
            | Self::ContinueTransfers(_)
            | Self::GetGenesisChunk(_) => MAX_REPLY_BYTES,
            Self::GetCertificate(_)
            | Self::GetClaim(_)
            | Self::GetExitStatus(_)
            | Self::GetPendingClaim(_)
            | Self::GetStartVersion(_)
            | Self::FindGapStart(_)
            | Self::GetRecords(_)
            | Self::GetWalletStates(_)
            | Self::GetReplicaStatus(_) => 0,
            _ => MAX_LIST_BYTES,
        };
        MAX_REPLY_BYTES.min(BASE_REPLY_BYTES + variable_bytes)
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
    use buttonwood_protocol::{Height, decode, encode};

    use crate::chain::{Balances, ChainReply, MAX_BATCH_WALLETS, MAX_CALL_OPERATIONS};
    use crate::listing::MAX_PAGE_ITEMS;
    use crate::packed::{FailedRange, PackedResults};
    use crate::{ApiError, ErrorCode};

    fn build_errors<T: Clone>(count: usize) -> Vec<Result<T, ApiError>> {
        vec![Err(ApiError::new(ErrorCode::Unavailable, "")); count]
    }

    fn assert_list_limit(max_count: usize, build_reply: fn(usize) -> ChainReply) {
        assert!(decode::<ChainReply>(&encode(&build_reply(max_count))).is_ok());
        assert!(decode::<ChainReply>(&encode(&build_reply(max_count + 1))).is_err());
    }

    #[test]
    fn reply_with_more_items_than_any_request_is_not_decoded() {
        assert_list_limit(MAX_BUNDLE_EXITS, |count| ChainReply::SubmitClaim(build_errors(count)));
        assert_list_limit(MAX_CALL_OPERATIONS, |count| {
            ChainReply::SubmitOperations(build_errors(count))
        });
        assert_list_limit(MAX_CALL_OPERATIONS, |count| {
            ChainReply::SubmitPacked(vec![PackedResults::default(); count])
        });
        assert_list_limit(MAX_CALL_OPERATIONS, |count| {
            let error = ApiError::new(ErrorCode::Unavailable, "");
            let failures = vec![FailedRange { first_index: 0, count: 1, error }; count];
            ChainReply::SubmitPacked(vec![PackedResults { receipts: Vec::new(), failures }])
        });
        assert_list_limit(MAX_PAGE_ITEMS, |count| ChainReply::GetPolicyHolds(vec![None; count]));
        assert_list_limit(MAX_BATCH_WALLETS, |count| {
            ChainReply::GetBalances(Balances {
                height: Height(1),
                wallets: vec![Vec::new(); count],
            })
        });
    }
}
