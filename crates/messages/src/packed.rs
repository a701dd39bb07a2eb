//! Operations and their receipts as bytes, which a gateway forwards without decoding them.
//!
//! `docs/api.md` describes both encodings, which are public.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Certificate, Exit, Hash, OperationInclusion, OperationReceipt, SignedOperation, decode,
    measure_encoding,
};

use crate::chain::{MAX_BATCH_OUTPUTS, MAX_CALL_OPERATIONS};
use crate::reply_limits::{MAX_CERTIFICATE_BYTES, read_list};
use crate::{ApiError, ErrorCode, check_length};

/// The least encoding of a withdrawal without its outputs, and of an output.
const WITHDRAWAL_BYTES: usize = 130;
const OUTPUT_BYTES: usize = 49;

pub type OperationResult = Result<OperationReceipt, ApiError>;

/// The chain executes all parts' operations in order, and answers with the results of each part, when
/// every operation has one. A part is what one recipient has submitted.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmitPacked {
    #[borsh(deserialize_with = "read_list::<MAX_CALL_OPERATIONS, _, _>")]
    pub parts: Vec<PackedOperations>,
}

/// Each operation as its length in a little-endian `u32`, and an encoded `SignedOperation`. Neither is checked.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PackedOperations {
    pub bytes: Vec<u8>,
}

/// The results of one part. An honest chain names each of its operations once, by its index in the part.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PackedResults {
    /// Encoded [`ReceiptGroup`]s, one after the other.
    pub receipts: Vec<u8>,
    #[borsh(deserialize_with = "read_list::<MAX_CALL_OPERATIONS, _, _>")]
    pub failures: Vec<FailedRange>,
}

/// Consecutive operations that have the same error.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FailedRange {
    pub first_index: u16,
    pub count: u16,
    pub error: ApiError,
}

/// The receipts of one epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReceiptGroup {
    pub certificate: Arc<Certificate>,
    /// The operation of each of `exits`: a withdrawal that has one output.
    pub shared_indexes: Vec<u16>,
    /// In order of position.
    pub exits: Vec<Exit>,
    /// The multiproof of `exits` under `epoch_exit_root`.
    pub proof: Vec<Hash>,
    /// The further operations.
    #[borsh(deserialize_with = "read_list::<MAX_CALL_OPERATIONS, _, _>")]
    pub inclusions: Vec<(u16, OperationInclusion)>,
}

/// Yields each operation's encoding. If `bytes` end within one, the last item is an error.
pub fn split_operations(mut bytes: &[u8]) -> impl Iterator<Item = Result<&[u8], ApiError>> {
    std::iter::from_fn(move || {
        let remainder = Some(std::mem::take(&mut bytes)).filter(|bytes| !bytes.is_empty())?;
        let split = remainder.split_first_chunk().and_then(|(length, remainder)| {
            remainder.split_at_checked(u32::from_le_bytes(*length) as usize)
        });
        let Some((encoded, later)) = split else {
            let message = format!("operations: the last {} bytes are truncated", remainder.len());
            return Some(Err(ApiError::new(ErrorCode::InvalidArgument, message)));
        };
        bytes = later;
        Some(Ok(encoded))
    })
}

/// Returns at least 1, and at least the number of outputs of an operation that has this encoding.
#[inline]
pub fn estimate_item_count(encoded: &[u8]) -> usize {
    (encoded.len().saturating_sub(WITHDRAWAL_BYTES) / OUTPUT_BYTES).max(1)
}

impl PackedOperations {
    pub fn from_operations<'a>(operations: impl IntoIterator<Item = &'a SignedOperation>) -> Self {
        let mut packed = Self::default();
        operations.into_iter().for_each(|signed| packed.add_operation(signed));
        packed
    }

    pub fn add_operation(&mut self, signed: &SignedOperation) {
        let length = measure_encoding(signed);
        self.bytes.reserve(size_of::<u32>() + length);
        (length as u32, signed).serialize(&mut self.bytes).expect("a vector takes any bytes");
    }

    /// `encoded` is shorter than 4 GiB.
    #[inline]
    pub fn add_encoding(&mut self, encoded: &[u8]) {
        self.bytes.reserve(size_of::<u32>() + encoded.len());
        self.bytes.extend_from_slice(&(encoded.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(encoded);
    }

    /// Yields each operation, or its final error. None has more outputs than one batch.
    pub fn decode_operations(&self) -> impl Iterator<Item = Result<SignedOperation, ApiError>> {
        split_operations(&self.bytes).map(|encoded| {
            let signed: SignedOperation = decode(encoded?).map_err(|error| {
                ApiError::new(ErrorCode::InvalidArgument, format_args!("operations: {error}"))
            })?;
            check_length("outputs", signed.operation.get_outputs().len(), MAX_BATCH_OUTPUTS)?;
            Ok(signed)
        })
    }
}

impl ReceiptGroup {
    /// `receipts` are at least one, share a certificate, and follow their operations' indexes.
    pub fn from_receipts(receipts: &[(u16, &OperationReceipt)], shares_proofs: bool) -> Self {
        let certificate = receipts[0].1.certificate.clone();
        let (mut shared, mut single): (Vec<(u16, &OperationReceipt)>, Vec<_>) = receipts
            .iter()
            .copied()
            .partition(|(_, it)| shares_proofs && it.get_exits().len() == 1);
        shared.sort_by_cached_key(|(_, receipt)| receipt.get_exits()[0].position);
        let merged =
            OperationReceipt::merge_proofs(&certificate.header, shared.iter().map(|it| it.1));
        if merged.is_none() {
            // There are none, an operation is repeated, or a proof is malformed.
            single.append(&mut shared);
        }
        let (exits, proof) = merged.unwrap_or_default();
        Self {
            certificate,
            shared_indexes: shared.into_iter().map(|(index, _)| index).collect(),
            exits,
            proof,
            inclusions: single
                .into_iter()
                .map(|(index, it)| (index, it.inclusion.clone()))
                .collect(),
        }
    }

    /// Decodes the `receipts` of a part that has `operation_count` operations. Returns `None` if they are
    /// malformed, or would take more memory than that many receipts. It verifies nothing.
    pub fn decode_groups(mut receipts: &[u8], operation_count: usize) -> Option<Vec<Self>> {
        let (mut groups, mut free_count) = (Vec::new(), operation_count);
        while !receipts.is_empty() {
            let group = Self::deserialize(&mut receipts).ok()?;
            free_count =
                free_count.checked_sub((group.exits.len() + group.inclusions.len()).max(1))?;
            // A gateway may copy the certificate for each receipt.
            let is_bounded = measure_encoding(&group.certificate) <= MAX_CERTIFICATE_BYTES;
            (is_bounded && group.shared_indexes.len() == group.exits.len()).then_some(())?;
            groups.push(group);
        }
        Some(groups)
    }
}

impl PackedResults {
    /// `results` are at most [`MAX_CALL_OPERATIONS`].
    pub fn from_results(results: impl IntoIterator<Item = OperationResult>) -> Self {
        let (mut packed, mut receipts) = (Self::default(), Vec::new());
        for (result, index) in results.into_iter().zip(0..) {
            match result {
                Ok(receipt) => receipts.push((index, receipt)),
                Err(error) => packed.add_failure(index, error),
            }
        }
        let receipts = Vec::from_iter(receipts.iter().map(|(index, receipt)| (*index, receipt)));
        for run in receipts.chunk_by(|left, right| left.1.certificate == right.1.certificate) {
            packed.add_group(&ReceiptGroup::from_receipts(run, run.len() > 1));
        }
        packed
    }

    pub fn add_group(&mut self, group: &ReceiptGroup) {
        self.receipts.reserve(measure_encoding(group));
        group.serialize(&mut self.receipts).expect("a vector takes any bytes");
    }

    /// `index` exceeds that of every earlier failure.
    pub fn add_failure(&mut self, index: u16, error: ApiError) {
        match self.failures.last_mut() {
            Some(last) if last.first_index + last.count == index && last.error == error => {
                last.count += 1
            }
            _ => self.failures.push(FailedRange { first_index: index, count: 1, error }),
        }
    }

    /// Returns whether the failures ascend without overlap, and end within `operation_count`.
    pub fn has_valid_failures(&self, operation_count: usize) -> bool {
        let end =
            self.failures.iter().try_fold(0, |end, FailedRange { first_index, count, .. }| {
                let start = usize::from(*first_index);
                (start >= end && *count > 0).then_some(start + usize::from(*count))
            });
        end.is_some_and(|end| end <= operation_count)
    }

    /// Returns the result of each of the part's operations, or `None` if a lying chain has sent a malformed
    /// list. The receipts are not verified.
    pub fn into_results(self, operation_count: usize) -> Option<Vec<OperationResult>> {
        let mut results = Vec::from_iter((0..operation_count).map(|_| None));
        let mut set_result = |index: u16, result| {
            results.get_mut(usize::from(index))?.replace(result).is_none().then_some(())
        };
        for FailedRange { first_index, count, error } in self.failures {
            let mut indexes = first_index..first_index.checked_add(count)?;
            indexes.try_for_each(|index| set_result(index, Err(error.clone())))?;
        }
        for group in ReceiptGroup::decode_groups(&self.receipts, operation_count)? {
            let ReceiptGroup { certificate, shared_indexes, exits, proof, inclusions } = group;
            if !exits.is_empty() {
                let receipts = OperationReceipt::split_multiproof(&certificate, exits, &proof)?;
                let mut receipts = shared_indexes.into_iter().zip(receipts);
                receipts.try_for_each(|(index, receipt)| set_result(index, Ok(receipt)))?;
            }
            for (index, inclusion) in inclusions {
                let certificate = certificate.clone();
                set_result(index, Ok(OperationReceipt { certificate, inclusion }))?;
            }
        }
        results.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TOKEN, derive_key};
    use buttonwood_protocol::{
        Action, Address, Amount, ChainId, ClaimMode, NetworkId, Operation, Output, OutputTerms,
        TransferId, encode,
    };

    use super::*;

    fn sign_withdrawal(output_count: usize) -> SignedOperation {
        let output = Output {
            destination: ChainId(1),
            recipient: Address([0; 20]),
            token: TOKEN,
            amount: Amount(1),
            claim_mode: ClaimMode::Manual,
            reference: None,
            terms: OutputTerms::Final,
        };
        let action = Action::Withdraw { outputs: vec![output; output_count] };
        let (chain, transfer_id) = (ChainId(0), TransferId([0; 16]));
        let operation = Operation { chain, transfer_id, valid_until_ms: 0, action, guard: None };
        operation.sign(NetworkId([0; 32]), &derive_key("wallet", 0))
    }

    #[test]
    fn length_gives_the_output_count_of_a_plain_withdrawal() {
        for count in [1, 2, 1_000] {
            assert_eq!(estimate_item_count(&encode(&sign_withdrawal(count))), count);
        }
        assert_eq!(estimate_item_count(&[]), 1);
    }

    #[test]
    fn malformed_operation_has_its_own_error() {
        let signed = sign_withdrawal(2);
        let mut packed = PackedOperations::default();
        for encoded in [vec![], [encode(&signed), vec![0]].concat(), encode(&signed)] {
            packed.add_encoding(&encoded);
        }
        packed.add_operation(&sign_withdrawal(MAX_BATCH_OUTPUTS + 1));
        packed.add_operation(&signed);
        packed.add_operation(&signed);
        packed.bytes.pop();
        let results = packed.decode_operations().map(|result| result.map_err(|error| error.code));
        let (invalid, large) = (Err(ErrorCode::InvalidArgument), Err(ErrorCode::RequestTooLarge));
        let expected = [&invalid, &invalid, &Ok(signed.clone()), &large, &Ok(signed), &invalid];
        assert_eq!(Vec::from_iter(results), expected.map(Clone::clone));
    }

    #[test]
    fn equal_errors_share_a_range_and_overlapping_ranges_are_invalid() {
        let errors = ["a", "a", "b", "a", "a"].map(|text| ApiError::new(ErrorCode::Expired, text));
        let results = Vec::from(errors.map(Err));
        let mut packed = PackedResults::from_results(results.clone());
        assert_eq!(packed.failures.len(), 3);
        assert!(packed.has_valid_failures(5) && !packed.has_valid_failures(4));
        let unpacked = [4, 5, 6].map(|count| packed.clone().into_results(count));
        assert_eq!(unpacked, [None, Some(results), None]);
        packed.failures[0].count += 1;
        assert!(!packed.has_valid_failures(5) && packed.into_results(5).is_none());
    }
}
