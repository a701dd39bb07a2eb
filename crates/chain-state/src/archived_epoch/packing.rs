//! The packed form of a large epoch's record, in which any range can still be read alone.
//!
//! In each withdrawing operation, the fields that the witness's withdrawals repeat are zeroed. Each
//! *page* of the result then has its runs of zeros packed. The layout lists where the pages end.

use std::collections::BTreeMap;
use std::ops::Range;

use buttonwood_protocol::{Action, EpochRecord, Payment, SignedOperation, encode};

use crate::rows::{ROW_RECORD_TAG, regenerate_record};
use crate::tables::decode_value;
use crate::zero_runs::{pack_zero_runs, unpack_zero_runs};

/// The first byte of a packed record. That of a plain one is its witness's version.
const PACKED_RECORD_TAG: u8 = 0xff;
pub const RECORD_PAGE_BYTES: usize = 4 << 10;
const IS_PACKED: &str = "a checksummed record has the form in which it was stored";

/// Offsets in an encoded withdrawing `SignedOperation`, and in each of its outputs.
const TRANSFER_ID_RANGE: Range<usize> = 36..52;
const OUTPUTS_OFFSET: usize = 65;
const OUTPUT_BYTES: usize = 49;
/// The recipient, token and amount. The destination and the claim mode stay, to sort the outputs by.
const PAYMENT_RANGE: Range<usize> = 4..48;

/// Zeroes the repeated fields of the operation at the start of `bytes`, which has `output_count` outputs.
pub fn erase_payments(bytes: &mut [u8], output_count: usize) {
    bytes[TRANSFER_ID_RANGE].fill(0);
    for output in bytes[OUTPUTS_OFFSET..].chunks_mut(OUTPUT_BYTES).take(output_count) {
        output[PAYMENT_RANGE].fill(0);
    }
}

/// Undoes [`erase_payments`]. `payments` are those of the operation's outputs, in their order.
pub fn restore_payments(signed: &mut SignedOperation, payments: impl IntoIterator<Item = Payment>) {
    let Action::Withdraw { outputs } = &mut signed.operation.action else { return };
    for (output, payment) in outputs.iter_mut().zip(payments) {
        (output.recipient, output.token) = (payment.recipient, payment.token);
        (output.amount, signed.operation.transfer_id) = (payment.amount, payment.transfer_id);
    }
}

/// Returns the packed form of a record whose payments are erased, and the offset of each page in it,
/// followed by its length.
pub fn pack_pages(record: &[u8]) -> (Vec<u8>, Vec<u32>) {
    let (mut packed, mut page_offsets) = (Vec::with_capacity(record.len()), Vec::new());
    packed.push(PACKED_RECORD_TAG);
    for page in record.chunks(RECORD_PAGE_BYTES) {
        page_offsets.push(packed.len() as u32);
        pack_zero_runs(page, &mut packed);
    }
    page_offsets.push(packed.len() as u32);
    (packed, page_offsets)
}

pub fn unpack_pages(pages: &[u8]) -> Vec<u8> {
    unpack_zero_runs(pages).expect(IS_PACKED)
}

/// Returns the encoded `EpochRecord` of a `stored` record in any form.
pub fn unpack_record(stored: Vec<u8>) -> Vec<u8> {
    if stored.first() == Some(&ROW_RECORD_TAG) {
        return encode(&regenerate_record(&stored).expect(IS_PACKED));
    }
    let Some(pages) = stored.strip_prefix(&[PACKED_RECORD_TAG]) else { return stored };
    let mut record: EpochRecord = decode_value(&unpack_pages(pages));
    // The withdrawals are the outputs, stably sorted by this key.
    let withdrawals = &record.witness.input.withdrawals;
    let runs = withdrawals.chunk_by(|left, right| left.get_sort_key() == right.get_sort_key());
    let mut runs = BTreeMap::from_iter(runs.map(|run| (run[0].get_sort_key(), run.iter())));
    for signed in &mut record.operations {
        let payments = Vec::from_iter(signed.operation.get_outputs().iter().map(|output| {
            let run = runs.get_mut(&(output.destination, output.claim_mode));
            run.and_then(Iterator::next).expect(IS_PACKED).payment
        }));
        restore_payments(signed, payments);
    }
    encode(&record)
}
