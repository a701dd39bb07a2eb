//! A network whose epochs are certified whatever they do, and audits of its exports.

use std::ops::{ControlFlow, Range};
use std::path::Path;

use buttonwood_audit::{ChainOrigin, ExportError, ExportReader, SavedAudit, encode_export};
use buttonwood_protocol::testing::{TestNetwork, derive_key};
use buttonwood_protocol::*;

const CACHE_BYTES: u64 = 1 << 20;

pub struct Network {
    pub inner: TestNetwork,
    /// By chain.
    pub epochs: Vec<Vec<CertifiedEpoch>>,
    pub next_transfer_id: u128,
}

/// The token authority of every chain, and the sender and recipient of everything.
pub fn get_wallet() -> Address {
    derive_key("wallet", 0).get_public_key().into()
}

pub fn build_withdrawal(destination: u32, token: TokenId, amount: u128) -> Action {
    let (destination, amount) = (ChainId(destination), Amount(amount));
    let (recipient, claim_mode) = (get_wallet(), ClaimMode::Automatic);
    Action::Withdraw {
        outputs: vec![Output {
            destination,
            recipient,
            token,
            amount,
            claim_mode,
            reference: None,
            terms: OutputTerms::Final,
        }],
    }
}

impl Network {
    pub fn new(chain_count: u32, balance: u128) -> Self {
        let inner = TestNetwork::new(chain_count, Amount(balance), Position(1 << 40));
        Self { inner, epochs: vec![Vec::new(); chain_count as usize], next_transfer_id: 0 }
    }

    /// Returns a claim for each of the epoch's exits.
    pub fn append_epoch(
        &mut self,
        chain: u32,
        claims: &[ClaimBundle],
        actions: &[Action],
    ) -> Vec<ClaimBundle> {
        let operations = Vec::from_iter(actions.iter().cloned().map(|action| {
            self.next_transfer_id += 1;
            let transfer_id = TransferId(self.next_transfer_id.to_le_bytes());
            Operation {
                chain: ChainId(chain),
                transfer_id,
                valid_until_ms: u64::MAX,
                action,
                guard: None,
            }
            .sign(self.inner.registry.get_network(), &derive_key("wallet", 0))
        }));
        let batch = LedgerBatch::new(&operations, 0);
        let input = EpochInput {
            ledger_hash: batch.compute_ledger_hash(),
            token_operations: batch.token_operations,
            ..self.inner.build_input(chain, claims.to_vec(), batch.withdrawals)
        };
        let (epoch, witness) = self.inner.execute_epoch(chain, input).unwrap();
        let inclusion = self.inner.certify_headers(&[&epoch.header]).remove(0);
        let indexes = 0..epoch.exits.len() as u64;
        let claims =
            indexes.map(|index| ClaimBundle::from_epoch(&epoch, &inclusion, &[index])).collect();
        self.epochs[chain as usize].push(CertifiedEpoch {
            certificate: Certificate { header: epoch.header, inclusion },
            record: EpochRecord { witness, operations },
        });
        claims
    }

    pub fn change_registry(&mut self, change: RegistryChange) {
        let entry = RegistryEntry { update: self.inner.sign_update(change), retirement: None };
        self.inner.registry.apply_entry(entry).unwrap();
    }

    pub fn admit_chain(&mut self) {
        let genesis = ChainGenesis {
            chain: ChainId(self.epochs.len() as u32),
            token_authority: get_wallet(),
            first_position: Position(0),
            tokens: Vec::new(),
            allocations: Vec::new(),
        };
        let state = genesis.build_state().unwrap();
        self.change_registry(RegistryChange::AdmitChain {
            has_replicas: true,
            key: derive_key("chain", genesis.chain.0).get_public_key(),
            quota: Quota::default(),
            ledger_hash: state.get_header().ledger_hash,
        });
        self.inner.chain_geneses.push(genesis);
        self.inner.states.push(state);
        self.epochs.push(Vec::new());
    }

    /// Exports the epochs above `heights.start`, up to and including `heights.end`.
    pub fn export_range(&self, chain: usize, heights: Range<usize>) -> Vec<u8> {
        let origin = ChainOrigin {
            genesis: self.inner.genesis.clone(),
            registry_entries: self.inner.registry.get_entries_after(RegistryVersion(0)).to_vec(),
            chain_genesis: self.inner.chain_geneses[chain].clone(),
        };
        encode_export(&origin, Height(heights.start as u64), &self.epochs[chain][heights])
    }

    pub fn export_chain(&self, chain: usize) -> Vec<u8> {
        self.export_range(chain, 0..self.epochs[chain].len())
    }
}

/// Continues the audit in `directory` with `export`, and saves it even if that fails.
pub fn continue_audit(directory: &Path, export: &[u8]) -> Result<SavedAudit, ExportError> {
    let (reader, header) = ExportReader::open(export)?;
    let origin = &header.origin;
    let identity = (origin.genesis.compute_network_id(), origin.chain_genesis.chain);
    let mut audit = SavedAudit::open(directory, identity, Some(origin), CACHE_BYTES)?.unwrap();
    let result = audit.verify_export(reader, header, |_| ControlFlow::Continue(()));
    audit.save()?;
    result.map(|_| audit)
}
