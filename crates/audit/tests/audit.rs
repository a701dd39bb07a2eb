//! Audits the history of a chain that is certified whatever it does to its wallets.

use buttonwood_audit::{
    AuditError, Auditor, ChainOrigin, EpochFault, ExportError, audit_export, encode_export,
};
use buttonwood_merkle::log::compute_root;
use buttonwood_merkle::map::NoSource;
use buttonwood_protocol::*;

const CHAIN: ChainId = ChainId(0);
const TOKEN: TokenId = TokenId { issuer: CHAIN, index: 0 };
const AGGREGATOR: u8 = 1;
const ALICE: u8 = 2;
const BOB: u8 = 3;

fn get_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn get_address(seed: u8) -> Address {
    get_key(seed).get_public_key().into()
}

fn build_withdrawal(amount: u128) -> Action {
    let (recipient, claim_mode) = (get_address(BOB), ClaimMode::Automatic);
    let output = Output {
        destination: ChainId(1),
        recipient,
        token: TOKEN,
        amount: Amount(amount),
        claim_mode,
        reference: None,
        terms: OutputTerms::Final,
    };
    Action::Withdraw { outputs: vec![output] }
}

fn build_transfer(recipient: u8, amount: u128) -> Action {
    Action::Transfer { recipient: get_address(recipient), token: TOKEN, amount: Amount(amount) }
}

struct History {
    origin: ChainOrigin,
    state: ChainState,
    epochs: Vec<CertifiedEpoch>,
}

impl History {
    /// Alice starts with 100 and Bob with 50.
    fn new() -> Self {
        let mut chains = [0, 1].map(|chain| ChainGenesis {
            chain: ChainId(chain),
            token_authority: get_address(ALICE),
            first_position: Position(1 << 40),
            tokens: Vec::new(),
            allocations: Vec::new(),
        });
        chains[0].allocations = Vec::from([(ALICE, 100), (BOB, 50)].map(|(seed, amount)| {
            Allocation { wallet: get_address(seed), token: TOKEN, amount: Amount(amount) }
        }));
        assign_issued_amounts(&mut chains, &[(TOKEN, Amount(1000))].into()).unwrap();
        let key = get_key(AGGREGATOR).get_public_key();
        let genesis = Genesis {
            time_ms: 0,
            operator_key: key,
            aggregator_key: key,
            attestation_threshold: 1,
            checker_keys: vec![key],
            chains: Vec::from_iter(chains.iter().map(|chain| GenesisChain {
                key,
                quota: Quota::default(),
                first_header: chain.build_state().unwrap().get_header().clone(),
            })),
            listed_tokens: vec![buttonwood_protocol::TokenListing::new_indivisible(TOKEN)],
            protocol_version: ProtocolVersion::V1,
        };
        let [chain_genesis, _] = chains;
        let state = chain_genesis.build_state().unwrap();
        let origin = ChainOrigin { genesis, registry_entries: Vec::new(), chain_genesis };
        Self { origin, state, epochs: Vec::new() }
    }

    fn build_honest() -> Self {
        let mut history = Self::new();
        let mint = TokenOperation::Mint { index: 0, amount: Amount(7) };
        history.append_epoch(vec![history.sign(ALICE, 1, build_withdrawal(30))]);
        history.append_epoch(Vec::new());
        history.append_epoch(vec![
            history.sign(BOB, 1, build_transfer(ALICE, 50)),
            history.sign(
                ALICE,
                2,
                Action::Issue { recipient: get_address(ALICE), operation: mint },
            ),
        ]);
        history
    }

    fn sign(&self, wallet: u8, id: u8, action: Action) -> SignedOperation {
        Operation {
            chain: CHAIN,
            transfer_id: TransferId([id; 16]),
            valid_until_ms: 100,
            action,
            guard: None,
        }
        .sign(self.origin.genesis.compute_network_id(), &get_key(wallet))
    }

    fn append_epoch(&mut self, operations: Vec<SignedOperation>) {
        self.append_edited_epoch(operations, |_| {});
    }

    fn append_edited_epoch(
        &mut self,
        operations: Vec<SignedOperation>,
        edit: impl FnOnce(&mut EpochInput),
    ) {
        let batch = LedgerBatch::new(&operations, 0);
        let mut input = EpochInput {
            timestamp_ms: self.state.get_header().timestamp_ms,
            stored_height: self.state.get_header().height,
            ledger_hash: batch.compute_ledger_hash(),
            token_operations: batch.token_operations,
            withdrawals: batch.withdrawals,
            ..EpochInput::default()
        };
        edit(&mut input);
        let (ExecutedEpoch { header, .. }, previous) =
            self.state.execute(&input, &NoSource).unwrap();
        let checkpoint = Checkpoint {
            sequence: header.height.0,
            time_ms: 1000 * header.height.0,
            previous_hash: Hash::default(),
            registry_version: RegistryVersion(0),
            header_count: 1,
            headers_root: compute_root(&[hash_checkpoint_leaf(&header.compute_hash(), false)]),
            chain_count: 2,
            network_root: Hash::default(),
        };
        let inclusion = CheckpointInclusion {
            checkpoint: checkpoint
                .sign(self.origin.genesis.compute_network_id(), &get_key(AGGREGATOR)),
            leaf_index: 0,
            is_over_quota: false,
            proof: Vec::new(),
            retirement_proof: Vec::new(),
        };
        self.epochs.push(CertifiedEpoch {
            certificate: Certificate { header, inclusion },
            record: EpochRecord { witness: Witness::new(previous, input), operations },
        });
    }

    fn export(&self) -> Vec<u8> {
        encode_export(&self.origin, Height(0), &self.epochs)
    }

    fn find_fault(&self) -> (u64, EpochFault) {
        let mut auditor = Auditor::new(&self.origin).unwrap();
        let error = auditor.verify_epochs(&self.epochs).unwrap_err();
        assert_eq!(auditor.verify_epochs(&[]), Err(error.clone()));
        let AuditError::Epoch { height, fault, .. } = error else { panic!("{error}") };
        (height.0, *fault)
    }
}

#[test]
fn honest_history_yields_its_balances_and_figures() {
    let history = History::build_honest();
    let mut auditor = Auditor::new(&history.origin).unwrap();
    let statistics = auditor.verify_epochs(&history.epochs[..1]).unwrap();
    assert_eq!((statistics[0].certified_at_ms, statistics[0].exit_count), (1000, 1));
    assert_eq!(statistics[0].witness_bytes, encode(&history.epochs[0].record.witness).len() as u64);
    auditor.verify_epochs(&history.epochs[1..]).unwrap();
    assert_eq!(
        Vec::from_iter(auditor.iterate_balances()),
        [(get_address(ALICE), TOKEN, Amount(127))]
    );
    assert_eq!(auditor.get_holdings().sums, [(TOKEN, Amount(127))].into());
    let totals = auditor.get_totals();
    assert_eq!((totals.epoch_count, totals.operation_count, totals.exit_count), (3, 3, 1));
}

#[test]
fn certified_epochs_that_break_the_ledger_fail_at_their_height() {
    let find_fault = |append: fn(&mut History)| {
        let mut history = History::build_honest();
        append(&mut history);
        history.append_epoch(Vec::new());
        let (height, fault) = history.find_fault();
        assert_eq!(height, 4, "{fault}");
        fault
    };
    let overdraft =
        find_fault(|history| history.append_epoch(vec![history.sign(BOB, 9, build_withdrawal(1))]));
    assert!(matches!(
        overdraft,
        EpochFault::Ledger { cause: LedgerError::InsufficientBalance { .. }, .. }
    ));
    let replay = find_fault(|history| {
        history.append_epoch(vec![history.sign(ALICE, 1, build_withdrawal(30))])
    });
    assert!(matches!(replay, EpochFault::RepeatedTransferId { index: 0, .. }));
    let forgery = find_fault(|history| {
        let mut operations =
            Vec::from_iter((10..13).map(|id| history.sign(ALICE, id, build_transfer(BOB, 1))));
        operations[2].operation.action = build_transfer(BOB, 2);
        history.append_epoch(operations);
    });
    assert_eq!(forgery, EpochFault::InvalidSignature { index: 2 });
    let redirected = find_fault(|history| {
        history.append_edited_epoch(vec![history.sign(ALICE, 9, build_withdrawal(1))], |input| {
            input.withdrawals[0].payment.recipient = get_address(9);
        });
    });
    assert_eq!(redirected, EpochFault::OperationsMismatch("withdrawals"));
    let unsigned_mint = find_fault(|history| {
        history.append_edited_epoch(Vec::new(), |input| {
            input.token_operations.push(TokenOperation::Mint { index: 0, amount: Amount(1) });
        });
    });
    assert_eq!(unsigned_mint, EpochFault::OperationsMismatch("token_operations"));
    let expired = find_fault(|history| {
        let operations = vec![history.sign(ALICE, 9, build_transfer(BOB, 1))];
        history.append_edited_epoch(operations, |input| input.timestamp_ms = 101);
    });
    assert!(matches!(expired, EpochFault::Ledger { cause: LedgerError::Expired { .. }, .. }));
    let zero = find_fault(|history| {
        history.append_epoch(vec![history.sign(ALICE, 9, build_transfer(BOB, 0))])
    });
    assert_eq!(zero, EpochFault::InvalidOperation { index: 0, cause: OperationError::ZeroAmount });
}

#[test]
fn altered_records_fail_at_their_height() {
    let find_fault = |alter: fn(&mut Vec<CertifiedEpoch>)| {
        let mut history = History::build_honest();
        alter(&mut history.epochs);
        history.find_fault()
    };
    let skipped = EpochFault::NotLinked { chain: CHAIN, height: Height(3) };
    assert_eq!(find_fault(|epochs| drop(epochs.remove(1))), (2, skipped));
    let hidden = find_fault(|epochs| drop(epochs[2].record.operations.remove(0)));
    assert_eq!(hidden, (3, EpochFault::OperationsMismatch("ledger_hash")));
    let retimed = find_fault(|epochs| epochs[1].record.witness.input.timestamp_ms = 1);
    assert_eq!(retimed, (2, EpochFault::HeaderMismatch));
    let unsigned =
        find_fault(|epochs| epochs[0].certificate.inclusion.checkpoint.checkpoint.time_ms += 1);
    assert_eq!(unsigned, (1, CertificateError::InvalidSignature { sequence: 1 }.into()));
}

#[test]
fn altered_chain_genesis_is_refused() {
    let mut origin = History::new().origin;
    origin.chain_genesis.allocations[0].wallet = get_address(9);
    assert_eq!(Auditor::new(&origin).err(), Some(AuditError::GenesisMismatch(CHAIN)));
}

#[test]
fn export_fails_with_any_byte_changed_missing_or_added() {
    let history = History::build_honest();
    let (export, network) = (history.export(), history.origin.genesis.compute_network_id());
    assert_eq!(audit_export(&export[..], Some(network)).unwrap().get_header().height, Height(3));
    let other_network = audit_export(&export[..], Some(NetworkId([0; 32])));
    assert!(matches!(other_network, Err(ExportError::Audit(AuditError::WrongNetwork { .. }))));
    for index in 0..export.len() {
        let mut altered = export.clone();
        altered[index] ^= 0x80;
        assert!(audit_export(&altered[..], None).is_err(), "byte {index} changed");
        assert!(audit_export(&export[..index], None).is_err(), "truncated to {index} bytes");
    }
    assert!(audit_export(&[&export[..], &[0]].concat()[..], None).is_err());
}
