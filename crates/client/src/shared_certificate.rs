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
    /// Its multiproof has shown it to be in the certificate's header.
    Proven(OperationInclusion),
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

    /// Returns the inclusion of each exit in a group's `shared_exits`, or none if that is invalid.
    pub fn split_multiproof(&self, shared_exits: &[u8]) -> Vec<Inclusion> {
        let decoded = decode_field::<(Vec<Exit>, Vec<Hash>)>("shared_exits", shared_exits).ok();
        let decoded = decoded.filter(|(exits, _)| exits.len() <= MAX_BATCH_OPERATIONS);
        let Some((exits, proof)) = decoded else { return Vec::new() };
        let receipts = OperationReceipt::split_multiproof(&self.certificate, exits, &proof);
        let mut receipts = receipts.into_iter().flatten().peekable();
        // The paths are those of one tree, which was computed from all the exits. So they have one root.
        if !receipts.peek().is_some_and(OperationReceipt::is_in_header) {
            return Vec::new();
        }
        receipts.map(|receipt| Inclusion::Proven(receipt.inclusion)).collect()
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
        let (inclusion, is_proven) = match self.inclusion {
            Inclusion::Encoded(bytes) => (accept_field(decode_field("inclusions", &bytes))?, false),
            Inclusion::Proven(inclusion) => (inclusion, true),
        };
        let receipt =
            OperationReceipt { certificate: self.certificate.certificate.clone(), inclusion };
        check_match(
            receipt.is_for(operation) && (is_proven || receipt.is_in_header()),
            "the receipt",
        )?;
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

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TestNetwork, build_withdrawal};
    use buttonwood_protocol::{Amount, Position, encode};

    use super::*;

    #[test]
    fn a_multiproof_with_any_altered_exit_or_hash_proves_no_exit() {
        let mut network = TestNetwork::new(2, Amount(1_000), Position(7));
        let input = network.build_input(0, Vec::new(), vec![build_withdrawal(1, 1); 21]);
        let (epoch, _) = network.execute_epoch(0, input).unwrap();
        let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
        let certificate = encode(&Certificate { header: epoch.header, inclusion });
        let certificate = SharedCertificate::decode(&certificate).unwrap();
        let indexes = [0, 1, 6, 13, 20];
        let exits = Vec::from(indexes.map(|index| epoch.exits[index as usize]));
        let proof = epoch.exit_log.prove(&indexes).unwrap();
        let count_proven = |alter: &dyn Fn(&mut Vec<Exit>, &mut Vec<Hash>)| {
            let (mut exits, mut proof) = (exits.clone(), proof.clone());
            alter(&mut exits, &mut proof);
            certificate.split_multiproof(&encode(&(exits, proof))).len()
        };
        assert_eq!(count_proven(&|_, _| {}), indexes.len());
        for index in 0..exits.len() {
            assert_eq!(count_proven(&|exits, _| exits[index].payment.amount.0 += 1), 0);
            let repeat_position = |exits: &mut Vec<Exit>, _: &mut _| {
                exits.insert(index + 1, exits[index]);
                exits[index + 1].payment.amount.0 += 1;
            };
            assert_eq!(count_proven(&repeat_position), 0);
        }
        for index in 0..proof.len() {
            assert_eq!(count_proven(&|_, proof| proof[index][0] ^= 1), 0);
        }
    }
}
