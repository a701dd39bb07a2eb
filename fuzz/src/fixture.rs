//! One valid history in memory, from which the seeds of signed and hashed data come.

use std::sync::{Arc, LazyLock};

use buttonwood_audit::ChainOrigin;
use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal, derive_key};
use buttonwood_protocol::*;

use crate::witness_mutation::CheckpointSigner;

const CHAIN: u32 = 1;
const IS_VALID: &str = "the fixture's history is valid";

pub(crate) static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::build);

/// The epochs of chain 1. The aggregator's key is rotated before the last one.
pub(crate) struct Fixture {
    pub registry: Registry,
    pub origin: ChainOrigin,
    pub epochs: Vec<CertifiedEpoch>,
    pub signer: CheckpointSigner,
    /// Shared by all inputs, so that a valid signature is verified once.
    pub cache: CheckpointCache,
}

fn list_operations(network: NetworkId, epoch_index: u8) -> Vec<SignedOperation> {
    let (recipient, amount) = (Address([7; 20]), Amount(3));
    let build_output = |(destination, claim_mode)| Output {
        destination: ChainId(destination),
        recipient,
        token: TOKEN,
        amount,
        claim_mode,
        reference: "INV-é".parse().ok().filter(|_| destination == 2),
        terms: OutputTerms::new(false, (destination == 2).then_some(120)),
    };
    let outputs = [(2, ClaimMode::Manual), (0, ClaimMode::Automatic)].map(build_output).into();
    let operation = match epoch_index {
        0 => TokenOperation::Create { index: 0, amount, cap: Amount(99) },
        _ => TokenOperation::Mint { index: 0, amount },
    };
    let build_record =
        |index| WalletRecord { run_id: RecordRunId([index; 16]), value: vec![index] };
    let (key, record) = (RecordKey([1; 16]), build_record(epoch_index));
    let guard = RecordGuard { key, run_id: record.run_id };
    let change =
        RecordChange { key, expected: epoch_index.checked_sub(1).map(build_record), record };
    let actions = [
        Action::SetRecords { held_token: TOKEN, changes: vec![change] },
        Action::new_transfer(recipient, TOKEN, amount, "local".parse().ok()),
        Action::Withdraw { outputs },
        Action::Transfer { recipient, token: TOKEN, amount },
        Action::Issue { recipient, operation },
    ];
    let sign_action = |(index, action)| {
        let transfer_id = TransferId([5 * epoch_index + index; 16]);
        Operation {
            chain: ChainId(CHAIN),
            transfer_id,
            valid_until_ms: u64::MAX,
            action,
            guard: (index == 1).then(|| Box::new(guard)),
        }
        .sign(network, &derive_key("wallet", 0))
    };
    (0..).zip(actions).map(sign_action).collect()
}

fn certify_epoch(network: &mut TestNetwork, claims: Vec<ClaimBundle>) -> CertifiedEpoch {
    let height = network.states[CHAIN as usize].get_header().height;
    let operations = list_operations(network.registry.get_network(), height.0 as u8);
    let batch = LedgerBatch::new(&operations, network.genesis.time_ms);
    let mut input = EpochInput {
        ledger_hash: batch.compute_ledger_hash(),
        token_operations: batch.token_operations,
        ..network.build_input(CHAIN, claims, batch.withdrawals)
    };
    if input.claims[0].sources[0].exits[0].payment.terms.is_returnable() {
        let reason = ReturnReason::BlockedRecipient;
        input.extension.returns.push(ClaimReturn { claim_index: 0, reason });
    }
    let (ExecutedEpoch { header, .. }, witness) =
        network.execute_epoch(CHAIN, input).expect(IS_VALID);
    let inclusion = network.certify_headers(&[&header, &witness.previous.header]).remove(0);
    let certificate = Certificate { header, inclusion };
    CertifiedEpoch { certificate, record: EpochRecord { witness, operations } }
}

impl Fixture {
    fn build() -> Self {
        let mut network = TestNetwork::from_version(
            3,
            Amount(1 << 100),
            Position(u32::MAX.into()),
            ProtocolVersion::V2,
        );
        let certify_exits = |network: &mut TestNetwork, source| {
            let withdrawals = (1..=5).map(|amount| {
                let mut withdrawal = build_withdrawal(CHAIN, amount);
                withdrawal.payment.reference = "A-2".parse().ok().filter(|_| amount == 2);
                let terms = OutputTerms::new(amount == 1, (amount == 3).then_some(120));
                withdrawal.payment.terms = terms.to_payment_terms(network.genesis.time_ms);
                withdrawal
            });
            let bundles = network.certify_withdrawals(source, withdrawals.collect());
            <[ClaimBundle; 5]>::try_from(bundles).expect(IS_VALID)
        };
        let [first, second, third, _, fifth] = certify_exits(&mut network, 0);
        let [_, other_source, ..] = certify_exits(&mut network, 2);
        let mut epochs = vec![
            certify_epoch(&mut network, vec![second, fifth]),
            certify_epoch(&mut network, vec![first, third, other_source]),
        ];
        let retired_key = network.aggregator_key.clone();
        let pinned = network.rotate_aggregator_key();
        for CertifiedEpoch { certificate: Certificate { inclusion, .. }, .. } in &mut epochs {
            let index = inclusion.get_checkpoint().sequence - 1;
            inclusion.retirement_proof = pinned.prove(&[index]).expect(IS_VALID);
        }
        let [first, second, _, fourth, _] = certify_exits(&mut network, 0);
        epochs.push(certify_epoch(&mut network, vec![first, second, fourth]));

        let TestNetwork { genesis, mut chain_geneses, registry, aggregator_key, .. } = network;
        let signer = CheckpointSigner {
            network: registry.get_network(),
            current_key: aggregator_key,
            retired: Some((retired_key, pinned)),
        };
        epochs.iter_mut().for_each(|epoch| signer.sign_checkpoints(&mut epoch.record.witness));
        let origin = ChainOrigin {
            genesis,
            registry_entries: registry.get_entries_after(RegistryVersion(0)).to_vec(),
            chain_genesis: chain_geneses.remove(CHAIN as usize),
        };
        Self { registry, origin, epochs, signer, cache: CheckpointCache::default() }
    }

    pub fn iterate_operations(&self) -> impl Iterator<Item = &SignedOperation> {
        self.epochs.iter().flat_map(|epoch| &epoch.record.operations)
    }

    pub fn iterate_executions(&self) -> impl Iterator<Item = (ExecutedEpoch, Arc<Certificate>)> {
        self.epochs.iter().map(|CertifiedEpoch { certificate, record }| {
            (record.witness.execute().expect(IS_VALID), Arc::new(certificate.clone()))
        })
    }

    pub fn list_bundles(&self) -> Vec<ClaimBundle> {
        let bundles = self.iterate_executions().map(|(epoch, certificate)| {
            ClaimBundle::from_epoch(&epoch, &certificate.inclusion, &[0])
        });
        bundles.collect()
    }

    pub fn list_claim_receipts(&self) -> Vec<ClaimReceipt> {
        let receipts = self.iterate_executions().map(|(epoch, certificate)| {
            let proof = epoch.claim_log.prove(&[1]).expect(IS_VALID);
            ClaimReceipt { certificate, exit: epoch.credits[1], claim_index: 1, proof }
        });
        receipts.collect()
    }

    pub fn list_return_receipts(&self) -> Vec<ReturnReceipt> {
        let receipts = self.iterate_executions().filter_map(|(epoch, certificate)| {
            let ClaimReturn { claim_index, reason } = *epoch.returns.first()?;
            let proof = epoch.claim_log.prove(&[claim_index.into()]).expect(IS_VALID);
            let exit = epoch.credits[claim_index as usize];
            Some(ReturnReceipt { certificate, exit, reason, claim_index, proof })
        });
        receipts.collect()
    }

    /// Returns for each epoch the receipt of its withdrawal, then that of its local transfer.
    pub fn list_operation_receipts(&self) -> Vec<OperationReceipt> {
        let executions = self.iterate_executions().zip(&self.epochs);
        let receipts = executions.flat_map(|((epoch, certificate), certified)| {
            let batch = LedgerBatch::new(&certified.record.operations, epoch.header.timestamp_ms);
            // The derived exits are for chain 0, so they come first.
            let (derived_count, exit_count) = (epoch.returns.len(), epoch.exits.len());
            let exits =
                batch.exit_indexes.iter().map(|it| epoch.exits[derived_count + *it as usize]);
            let indexes = Vec::from_iter(derived_count as u64..exit_count as u64);
            let proof = epoch.exit_log.prove(&indexes).expect(IS_VALID);
            let inclusions = [
                OperationInclusion::Exits { exits: exits.collect(), proof },
                OperationInclusion::Ledger {
                    content_hash: batch.content_hashes[1],
                    index: 1,
                    count: batch.content_hashes.len() as u32,
                    authorizations_hash: batch.authorizations_hash,
                    proof: batch.operation_log.prove(&[1]).expect(IS_VALID),
                },
            ];
            inclusions
                .map(|inclusion| OperationReceipt { certificate: certificate.clone(), inclusion })
        });
        receipts.collect()
    }
}
