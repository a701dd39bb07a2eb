//! A receipt as a stream delivers it: its certificate is decoded and verified once for all
//! receipts that share it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use buttonwood_api::field::decode_field;
use buttonwood_merkle::log::ProvenLog;
use buttonwood_messages::packed::ReceiptGroup;
use buttonwood_protocol::{
    Certificate, ClaimReceipt, Exit, OperationInclusion, OperationReceipt, SignedOperation,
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
    certificate: Arc<SharedCertificate>,
    inclusion: Inclusion,
}

/// A verified receipt. If it came with a multiproof, its own proof is derived only on request.
#[derive(Clone, Debug)]
pub struct SharedReceipt {
    /// With `multiproof`, its `proof` is empty.
    receipt: OperationReceipt,
    multiproof: Option<Arc<ProvenLog>>,
}

pub(crate) struct UnverifiedCredit {
    pub certificate: Arc<SharedCertificate>,
    /// The rest of an encoded `ClaimReceipt`.
    pub inclusion: Bytes,
}

enum Inclusion {
    Own(Box<OperationInclusion>),
    /// The multiproof has shown the exit at this index to be in the certificate's header.
    Shared(Arc<ProvenExits>, usize),
}

struct ProvenExits {
    exits: Vec<Exit>,
    multiproof: Arc<ProvenLog>,
}

/// Yields the receipts of `group` with their operations' indexes, but none that an invalid multiproof covers.
pub(crate) fn split_group(group: ReceiptGroup) -> impl Iterator<Item = (u16, UnverifiedReceipt)> {
    let ReceiptGroup { certificate, shared_indexes, exits, proof, inclusions } = group;
    let proven = OperationReceipt::fold_multiproof(&certificate.header, &exits, &proof)
        .filter(|log| log.get_root() == certificate.header.epoch_exit_root)
        .map(|log| Arc::new(ProvenExits { exits, multiproof: Arc::new(log) }));
    let shared = shared_indexes.into_iter().enumerate().map_while(move |(exit_index, index)| {
        let proven = proven.clone().filter(|proven| exit_index < proven.exits.len())?;
        Some((index, Inclusion::Shared(proven, exit_index)))
    });
    let own = inclusions.into_iter().map(|(index, it)| (index, Inclusion::Own(Box::new(it))));
    let certificate =
        Arc::new(SharedCertificate { certificate, is_verified: AtomicBool::new(false) });
    shared.chain(own).map(move |(index, inclusion)| {
        (index, UnverifiedReceipt { certificate: certificate.clone(), inclusion })
    })
}

impl SharedReceipt {
    pub fn get_certificate(&self) -> &Arc<Certificate> {
        &self.receipt.certificate
    }

    /// Returns a withdrawal's exits in output order, and none for another operation.
    pub fn get_exits(&self) -> &[Exit] {
        self.receipt.get_exits()
    }

    pub fn into_receipt(mut self) -> OperationReceipt {
        let OperationReceipt { certificate, inclusion } = &mut self.receipt;
        if let (Some(log), OperationInclusion::Exits { exits, proof }) =
            (self.multiproof, inclusion)
        {
            *proof = log.prove_leaf(exits[0].position.0 - certificate.header.first_position.0);
        }
        self.receipt
    }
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
}

impl UnverifiedReceipt {
    /// Returns the receipt if it proves that `operation` is in a certified epoch.
    pub async fn verify(
        self,
        operation: &SignedOperation,
        verifier: &Verifier,
        server: &Server,
    ) -> Result<SharedReceipt, Failure> {
        let (inclusion, multiproof) = match self.inclusion {
            Inclusion::Own(inclusion) => (*inclusion, None),
            Inclusion::Shared(proven, index) => {
                let (exits, proof) = (vec![proven.exits[index]], Vec::new());
                (OperationInclusion::Exits { exits, proof }, Some(proven.multiproof.clone()))
            }
        };
        let receipt =
            OperationReceipt { certificate: self.certificate.certificate.clone(), inclusion };
        check_match(
            receipt.is_for(operation) && (multiproof.is_some() || receipt.is_in_header()),
            "the receipt",
        )?;
        self.certificate.verify(verifier, server).await?;
        Ok(SharedReceipt { receipt, multiproof })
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
    use buttonwood_protocol::{Amount, Hash, Position};

    use super::*;

    #[test]
    fn a_multiproof_with_any_altered_exit_or_hash_proves_no_exit() {
        let mut network = TestNetwork::new(2, Amount(1_000), Position(7));
        let input = network.build_input(0, Vec::new(), vec![build_withdrawal(1, 1); 21]);
        let (epoch, _) = network.execute_epoch(0, input).unwrap();
        let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
        let certificate = Arc::new(Certificate { header: epoch.header, inclusion });
        let indexes = [0, 1, 6, 13, 20];
        let exits = Vec::from(indexes.map(|index| epoch.exits[index as usize]));
        let proof = epoch.exit_log.prove(&indexes).unwrap();
        let count_proven = |alter: &dyn Fn(&mut Vec<Exit>, &mut Vec<Hash>)| {
            let (mut exits, mut proof) = (exits.clone(), proof.clone());
            alter(&mut exits, &mut proof);
            let (certificate, shared_indexes) =
                (certificate.clone(), (0..exits.len() as u16).collect());
            split_group(ReceiptGroup {
                certificate,
                shared_indexes,
                exits,
                proof,
                inclusions: Vec::new(),
            })
            .count()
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
