//! Encodes a list of operation results with each certificate written once for a run of receipts.
//!
//! A certificate is more than half of a receipt, and the operations of one call mostly share one.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::BorshSerialize;
use buttonwood_protocol::{Certificate, OperationInclusion, OperationReceipt, measure_encoding};

use crate::ApiError;
use crate::chain::MAX_CALL_OPERATIONS;
use crate::reply_limits::{MAX_CERTIFICATE_BYTES, read_list};

type Results = Vec<Result<OperationReceipt, ApiError>>;
/// Without a certificate, a receipt has that of the previous receipt.
type Entry<C, I, E> = Result<(Option<C>, I), E>;

pub(crate) fn write_results<W: Write>(results: &Results, writer: &mut W) -> io::Result<()> {
    // Written as a `Vec` of entries, without building one: a frame is measured and then encoded.
    u32::try_from(results.len()).map_err(io::Error::other)?.serialize(writer)?;
    let mut previous = None;
    let mut entries = results.iter().map(|result| {
        let OperationReceipt { certificate, inclusion } = result.as_ref()?;
        let is_repeat =
            previous.replace(certificate).is_some_and(|it| Arc::ptr_eq(it, certificate));
        Ok(((!is_repeat).then_some(certificate), inclusion))
    });
    entries.try_for_each(|entry: Entry<_, _, &ApiError>| entry.serialize(writer))
}

pub(crate) fn read_results<R: Read>(reader: &mut R) -> io::Result<Results> {
    let entries: Vec<Entry<Arc<Certificate>, OperationInclusion, ApiError>> =
        read_list::<MAX_CALL_OPERATIONS, _, _>(reader)?;
    let mut previous = None;
    let results = entries.into_iter().map(|entry| match entry {
        Ok((certificate, inclusion)) => {
            // A gateway may copy the certificate for each receipt.
            if measure_encoding(&certificate) > MAX_CERTIFICATE_BYTES {
                let cause = format!("a certificate exceeds {MAX_CERTIFICATE_BYTES} bytes");
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
            }
            previous = certificate.or(previous.take());
            let certificate = previous.clone().ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidData, "the first receipt has no certificate")
            })?;
            Ok(Ok(OperationReceipt { certificate, inclusion }))
        }
        Err(error) => Ok(Err(error)),
    });
    results.collect()
}
