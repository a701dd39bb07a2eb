//! Chains in memory that certify a real epoch for each call. They check no wallet's signature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use buttonwood_client::messages::batch_receipts::ProvenItems;
use buttonwood_client::messages::chain::*;
use buttonwood_client::messages::credit_waits::WaitOutcome;
use buttonwood_client::messages::listing::{BalancePage, CursorPage, HistoryPage};
use buttonwood_client::protocol::testing::{TOKEN, TestNetwork, derive_key};
use buttonwood_client::protocol::*;
use buttonwood_client::{ApiError, ErrorCode};

pub const BALANCE: Amount = Amount(1 << 100);
/// A withdrawal whose first output has this amount is refused.
pub const OVERDRAFT: Amount = Amount(u128::MAX);

struct Epoch {
    executed: ExecutedEpoch,
    certificate: Arc<Certificate>,
    record: EpochRecord,
}

pub struct MockChains {
    pub network: TestNetwork,
    /// How long before its checkpoint an epoch is sealed.
    pub epoch_lag_ms: u64,
    epochs: BTreeMap<ChainId, Vec<Epoch>>,
    receipts: BTreeMap<(ChainId, TransferId), OperationReceipt>,
    credits: BTreeMap<(ChainId, Position), ClaimReceipt>,
    /// Of every wallet and chain together.
    records: BTreeMap<RecordKey, WalletRecord>,
}

fn build_empty_page<Item, Cursor>() -> CursorPage<Item, Cursor> {
    CursorPage { items: Vec::new(), next: None }
}

impl MockChains {
    pub fn new(chain_count: u32, version: ProtocolVersion) -> Self {
        let mut network = TestNetwork::from_version(chain_count, BALANCE, Position(0), version);
        network.certify_headers(&[]);
        let epochs = (0..chain_count).map(|chain| (ChainId(chain), Vec::new())).collect();
        Self {
            network,
            epoch_lag_ms: 0,
            epochs,
            receipts: BTreeMap::new(),
            credits: BTreeMap::new(),
            records: BTreeMap::new(),
        }
    }

    pub fn get_height(&self, chain: ChainId) -> Height {
        Height(self.epochs[&chain].len() as u64)
    }

    pub fn list_exits(&self, chain: ChainId) -> Vec<Exit> {
        self.epochs[&chain].iter().flat_map(|epoch| epoch.executed.exits.clone()).collect()
    }

    pub fn list_credits(&self, exits: &[Exit]) -> Vec<(u16, WaitOutcome)> {
        let find_credit = |(index, exit): (u16, &Exit)| {
            let credit = self.credits.get(&(exit.source, exit.position))?;
            Some((index, WaitOutcome::Credited(credit.clone())))
        };
        (0..).zip(exits).filter_map(find_credit).collect()
    }

    pub fn certify_epoch(
        &mut self,
        chain: ChainId,
        claims: Vec<ClaimBundle>,
        operations: Vec<SignedOperation>,
    ) {
        let changes = operations.iter().flat_map(|it| it.operation.action.get_record_changes());
        self.records.extend(changes.map(|change| (change.key, change.record.clone())));
        let batch = LedgerBatch::new(&operations, 0);
        let mut input = self.network.build_input(chain.0, claims, batch.withdrawals.clone());
        input.timestamp_ms -= self.epoch_lag_ms;
        input.ledger_hash = batch.compute_ledger_hash();
        let (executed, witness) = self.network.execute_epoch(chain.0, input).unwrap();
        let inclusion = self.network.certify_headers(&[&executed.header]).remove(0);
        let certificate = Arc::new(Certificate { header: executed.header.clone(), inclusion });
        let mut exit_indexes = batch.exit_indexes.iter().map(|index| u64::from(*index));
        for (index, signed) in operations.iter().enumerate() {
            let output_count = signed.operation.get_outputs().len();
            let mut indexes = Vec::from_iter(exit_indexes.by_ref().take(output_count));
            let exits = indexes.iter().map(|index| executed.exits[*index as usize]).collect();
            indexes.sort_unstable();
            let inclusion = if output_count > 0 {
                OperationInclusion::Exits {
                    exits,
                    proof: executed.exit_log.prove(&indexes).unwrap(),
                }
            } else {
                OperationInclusion::Ledger {
                    content_hash: batch.content_hashes[index],
                    index: index as u32,
                    count: operations.len() as u32,
                    authorizations_hash: batch.authorizations_hash,
                    proof: batch.operation_log.prove(&[index as u64]).unwrap(),
                }
            };
            let receipt = OperationReceipt { certificate: certificate.clone(), inclusion };
            self.receipts.insert((chain, signed.operation.transfer_id), receipt);
        }
        for (claim_index, &exit) in (0..).zip(&executed.credits) {
            let proof = executed.claim_log.prove(&[u64::from(claim_index)]).unwrap();
            let receipt =
                ClaimReceipt { certificate: certificate.clone(), exit, claim_index, proof };
            self.credits.insert((exit.source, exit.position), receipt);
        }
        let record = EpochRecord { witness, operations };
        self.epochs.get_mut(&chain).unwrap().push(Epoch { executed, certificate, record });
    }

    fn submit_operations(
        &mut self,
        chain: ChainId,
        operations: Vec<SignedOperation>,
    ) -> ChainReply {
        let get_key = |signed: &SignedOperation| (chain, signed.operation.transfer_id);
        let mut changed_keys = BTreeSet::new();
        let accepted = operations.iter().filter(|signed| {
            let outputs = signed.operation.get_outputs();
            !self.receipts.contains_key(&get_key(signed))
                && self.meets_preconditions(&signed.operation)
                && outputs.first().is_none_or(|output| output.amount != OVERDRAFT)
                && signed
                    .operation
                    .action
                    .get_record_changes()
                    .iter()
                    .all(|it| changed_keys.insert(it.key))
        });
        let accepted = Vec::from_iter(accepted.cloned());
        if !accepted.is_empty() {
            self.certify_epoch(chain, Vec::new(), accepted);
        }
        let find_result = |signed: &SignedOperation| match self.receipts.get(&get_key(signed)) {
            Some(receipt) if !receipt.is_for(signed) => {
                Err(ApiError::new(ErrorCode::TransferIdConflict, "other contents"))
            }
            Some(receipt) => Ok(receipt.clone()),
            None if self.meets_preconditions(&signed.operation) => {
                Err(ApiError::new(ErrorCode::InsufficientBalance, "overdraft"))
            }
            None => Err(ApiError::new(ErrorCode::PreconditionFailed, "another record")),
        };
        ChainReply::SubmitOperations(operations.iter().map(find_result).collect())
    }

    fn meets_preconditions(&self, operation: &Operation) -> bool {
        let has_run_id = |guard: &RecordGuard| {
            self.records.get(&guard.key).is_some_and(|record| record.run_id == guard.run_id)
        };
        let mut changes = operation.action.get_record_changes().iter();
        operation.guard.as_deref().is_none_or(has_run_id)
            && changes.all(|change| self.records.get(&change.key) == change.expected.as_ref())
    }

    fn submit_claim(
        &mut self,
        chain: ChainId,
        bundle: ClaimBundle,
    ) -> Result<ChainReply, ApiError> {
        let verified =
            bundle.clone().verify(&self.network.registry, &CheckpointCache::default())?;
        let source = bundle.source.chain;
        let is_unclaimed =
            |exit: &ClaimedExit| !self.credits.contains_key(&(source, exit.position));
        if let Some(unclaimed) = verified.retain_exits(is_unclaimed) {
            self.certify_epoch(chain, vec![unclaimed.into_bundle()], Vec::new());
        }
        let credits = bundle.exits.iter().map(|exit| &self.credits[&(source, exit.position)]);
        Ok(ChainReply::SubmitClaim(credits.cloned().map(Ok).collect()))
    }

    fn prove_operations(&self, chain: ChainId, transfer_ids: &[TransferId]) -> ProvenItems {
        let mut items = ProvenItems::default();
        for (request_index, transfer_id) in (0..).zip(transfer_ids) {
            let receipt =
                self.epochs[&chain].iter().find_map(|Epoch { certificate, record, .. }| {
                    let mut ids =
                        record.operations.iter().map(|signed| signed.operation.transfer_id);
                    let index = ids.position(|id| id == *transfer_id)?;
                    let (batch, count) =
                        (LedgerBatch::new(&record.operations, 0), record.operations.len() as u32);
                    Some(BatchReceipt {
                        certificate: certificate.clone(),
                        log: ReceiptLog::Operations {
                            count,
                            authorizations_hash: batch.authorizations_hash,
                        },
                        items: vec![(index as u32, batch.content_hashes[index])],
                        proof: batch.operation_log.prove(&[index as u64]).unwrap(),
                    })
                });
            match receipt {
                Some(receipt) => items.receipts.push((vec![request_index], receipt)),
                None => items.absent_indexes.push(request_index),
            }
        }
        items
    }

    pub fn answer_call(
        &mut self,
        chain: ChainId,
        request: ChainRequest,
    ) -> Result<ChainReply, ApiError> {
        let epochs = &self.epochs[&chain];
        let get_epochs_from = |height: Height| epochs.iter().skip(height.0 as usize - 1);
        let refuse = || ApiError::new(ErrorCode::NotCertified, "no such epoch");
        Ok(match request {
            ChainRequest::SubmitOperations(call) => self.submit_operations(chain, call.operations),
            ChainRequest::SubmitClaim(call) => self.submit_claim(chain, call.bundle)?,
            ChainRequest::GetOperation(call) => {
                let receipt = self.receipts.get(&(chain, call.transfer_id)).cloned();
                let certified_timestamp_ms = self.network.genesis.time_ms;
                let unknown = OperationStatus::Unknown { certified_timestamp_ms };
                ChainReply::GetOperation(receipt.map_or(unknown, OperationStatus::Certified))
            }
            ChainRequest::ProveOperations(call) => {
                ChainReply::ProveOperations(self.prove_operations(chain, &call.transfer_ids))
            }
            ChainRequest::ProveCredits(call) => {
                let is_credited =
                    |position: &Position| self.credits.contains_key(&(call.source, *position));
                assert!(!call.positions.iter().any(is_credited), "the mock chain proves no credit");
                let absent_indexes = (0..call.positions.len() as u32).collect();
                ChainReply::ProveCredits(ProvenItems { absent_indexes, receipts: Vec::new() })
            }
            ChainRequest::GetExitStatus(GetExitStatus { exit }) => {
                let credit = self.credits.get(&(exit.source, exit.position)).cloned();
                let unclaimed = ExitStatus::Unclaimed { hold: None };
                ChainReply::GetExitStatus(credit.map_or(unclaimed, ExitStatus::Claimed))
            }
            ChainRequest::WaitForCredits(call) => {
                ChainReply::WaitForCredits(self.list_credits(&call.exits))
            }
            ChainRequest::GetClaim(call) => {
                ChainReply::GetClaim(self.credits.get(&(call.source, call.position)).cloned())
            }
            ChainRequest::GetBalances(call) => ChainReply::GetBalances(Balances {
                height: self.get_height(chain),
                wallets: vec![vec![(TOKEN, BALANCE)]; call.wallets.len()],
            }),
            ChainRequest::GetClaimProof(call) => {
                let bundle = epochs.iter().find_map(|Epoch { executed, certificate, .. }| {
                    let first = executed.header.compute_summary().get_exit_index(call.position)?;
                    let indexes = Vec::from_iter(first..first + u64::from(call.max_exit_count));
                    Some(ClaimBundle::from_epoch(executed, &certificate.inclusion, &indexes))
                });
                let bundle = bundle.ok_or_else(refuse)?;
                ChainReply::GetClaimProof(ClaimProof { bundle, exit_tree_proof: None })
            }
            ChainRequest::GetCertificate(call) => {
                let epoch =
                    call.height.map_or(epochs.last(), |height| get_epochs_from(height).next());
                ChainReply::GetCertificate(epoch.ok_or_else(refuse)?.certificate.clone())
            }
            ChainRequest::ReadEpochs(call) => {
                let epochs = get_epochs_from(call.from_height).take(call.max_count as usize);
                ChainReply::ReadEpochs(Vec::from_iter(epochs.map(|epoch| CertifiedEpoch {
                    certificate: Certificate::clone(&epoch.certificate),
                    record: epoch.record.clone(),
                })))
            }
            ChainRequest::ReadTransfers(call) => {
                let epochs = get_epochs_from(call.from_height).take(2);
                ChainReply::ReadTransfers(Vec::from_iter(epochs.map(|epoch| EpochTransfers {
                    certificate: epoch.certificate.clone(),
                    transfers: match call.kind {
                        TransferKind::Exits => epoch.executed.exits.clone(),
                        TransferKind::Credits => epoch.executed.credits.clone(),
                    },
                    witness_bytes: 0,
                    returned_claims: Vec::new(),
                })))
            }
            ChainRequest::GetGenesisChunk(call) => {
                let bytes = encode(&self.network.chain_geneses[chain.0 as usize]);
                let chunks = Vec::from_iter(bytes.chunks(40));
                let bytes = chunks[call.index as usize].to_vec().into();
                ChainReply::GetGenesisChunk(GenesisChunk {
                    chunk_count: chunks.len() as u32,
                    bytes,
                })
            }
            ChainRequest::GetReplicaStatus(_) => ChainReply::GetReplicaStatus(ReplicaStatus {
                node: NodeId::Replica { group: GroupId::Chain(chain), index: 0 },
                is_sequencer: true,
                is_participating: true,
                is_refused: false,
                disk_problem: None,
                role: "leader".into(),
                problem: None,
                committed_height: self.get_height(chain),
                header_hash: [9; 32],
                certified_height: self.get_height(chain),
            }),
            ChainRequest::GetRecords(call) => ChainReply::GetRecords(
                call.keys.iter().map(|key| self.records.get(key).cloned()).collect(),
            ),
            ChainRequest::LookUpOperations(call) => {
                let LookupQuery { transfer_ids, record_keys, .. } = &call.query;
                let find_height = |id: &TransferId| {
                    Some(self.receipts.get(&(chain, *id))?.certificate.header.height)
                };
                let result = LookupResult {
                    certified_timestamp_ms: self.network.genesis.time_ms,
                    records: record_keys.iter().map(|key| self.records.get(key).cloned()).collect(),
                    heights: transfer_ids.iter().map(find_height).collect(),
                };
                let signer = (self.network.registry.get_network(), chain);
                let answer = Answer::Lookup { query: &call.query, result: &result };
                let signature =
                    answer.sign(signer, call.nonce, [0; 32], &derive_key("chain", chain.0));
                ChainReply::LookUpOperations((result, signature))
            }
            ChainRequest::GetClaimPolicy(_) => ChainReply::GetClaimPolicy(Default::default()),
            ChainRequest::ListExitPositions(_) => ChainReply::ListExitPositions(build_empty_page()),
            ChainRequest::FilterUnclaimed(_) => ChainReply::FilterUnclaimed(build_empty_page()),
            ChainRequest::ListSenders(_) => ChainReply::ListSenders(build_empty_page()),
            ChainRequest::GetStartVersion(_) => ChainReply::GetStartVersion(RegistryVersion(0)),
            ChainRequest::SearchExitDestinations(_) => {
                ChainReply::SearchExitDestinations(Default::default())
            }
            ChainRequest::ListBalances(_) => {
                let height = self.get_height(chain);
                ChainReply::ListBalances(BalancePage { balances: build_empty_page(), height })
            }
            ChainRequest::ListHistory(_) => {
                let height = self.get_height(chain);
                ChainReply::ListHistory(HistoryPage { entries: build_empty_page(), height })
            }
            ChainRequest::GetStatement(_) | ChainRequest::ListStatementEntries(_) => {
                return Err(refuse());
            }
            request => panic!("the mock chain does not serve {request:?}"),
        })
    }
}
