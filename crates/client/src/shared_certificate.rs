//! A receipt as a stream delivers it: its certificate is decoded and verified once for all
//! receipts that share it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use buttonwood_api::field::decode_field;
use buttonwood_messages::chain::MAX_BATCH_OPERATIONS;
use buttonwood_protocol::{
    Certificate, ClaimReceipt, Exit, Hash, OperationInclusion, OperationReceipt, SignedOperation,
};
use bytes::Bytes;

use crate::failure::{Failure, accept_field, check_match};
use crate::server::Server;
use crate::verifier::Verifier;

pub(crate) struct SharedCertificate {
    certificate: Arc<Certificate>,
    is_verified: AtomicBool,
}

pub(crate) struct UnverifiedReceipt {
    pub certificate: Arc<SharedCertificate>,
    pub inclusion: Inclusion,
}

pub(crate) struct UnverifiedCredit {
    pub certificate: Arc<SharedCertificate>,
    /// The rest of an encoded `ClaimReceipt`.
    pub inclusion: Bytes,
}

pub(crate) enum Inclusion {
    Encoded(Bytes),
    Decoded(OperationInclusion),
}

impl SharedCertificate {
    pub fn decode(encoded: &[u8]) -> Result<Arc<Self>, Failure> {
        let certificate = accept_field(decode_field("certificate", encoded))?;
        Ok(Arc::new(Self { certificate, is_verified: AtomicBool::new(false) }))
    }

    async fn verify(&self, verifier: &Verifier, server: &Server) -> Result<(), Failure> {
        if !self.is_verified.load(Ordering::Relaxed) {
            verifier.verify(server, |keys, cache| self.certificate.verify(keys, cache)).await?;
            self.is_verified.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns the inclusion of each exit in a group's `shared_exits`, or none if that is malformed.
    pub fn split_multiproof(&self, shared_exits: &[u8]) -> Vec<Inclusion> {
        let decoded = decode_field::<(Vec<Exit>, Vec<Hash>)>("shared_exits", shared_exits).ok();
        let decoded = decoded.filter(|(exits, _)| exits.len() <= MAX_BATCH_OPERATIONS);
        let receipts = decoded.as_ref().and_then(|(exits, proof)| {
            OperationReceipt::split_multiproof(&self.certificate, exits.clone(), proof)
        });
        receipts
            .into_iter()
            .flatten()
            .map(|receipt| Inclusion::Decoded(receipt.inclusion))
            .collect()
    }
}

impl UnverifiedReceipt {
    /// Returns the receipt if it proves that `operation` is in a certified epoch.
    pub async fn verify(
        self,
        operation: &SignedOperation,
        verifier: &Verifier,
        server: &Server,
    ) -> Result<OperationReceipt, Failure> {
        let inclusion = match self.inclusion {
            Inclusion::Encoded(bytes) => accept_field(decode_field("inclusions", &bytes))?,
            Inclusion::Decoded(inclusion) => inclusion,
        };
        let receipt =
            OperationReceipt { certificate: self.certificate.certificate.clone(), inclusion };
        check_match(receipt.is_for(operation) && receipt.is_in_header(), "the receipt")?;
        self.certificate.verify(verifier, server).await.map(|()| receipt)
    }
}

impl UnverifiedCredit {
    /// Returns the receipt if it proves that exactly `expected` is credited on its destination.
    pub async fn verify(
        self,
        expected: &Exit,
        verifier: &Verifier,
        server: &Server,
    ) -> Result<ClaimReceipt, Failure> {
        let (exit, claim_index, proof) = accept_field(decode_field("inclusions", &self.inclusion))?;
        let certificate = self.certificate.certificate.clone();
        let receipt = ClaimReceipt { certificate, exit, claim_index, proof };
        let is_match = exit == *expected && receipt.certificate.header.chain == exit.destination;
        check_match(is_match, "the claim receipt")?;
        verifier.verify(server, |keys, cache| receipt.verify(keys, cache)).await?;
        Ok(receipt)
    }
}
