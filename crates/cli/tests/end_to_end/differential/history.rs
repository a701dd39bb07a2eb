//! The exported history of a real cluster, with the keys that are needed to mutate it.

use buttonwood_audit::{ChainOrigin, ExportReader, export_chain};
use buttonwood_client::generate_transfer_id;
use buttonwood_fuzz::witness_mutation::CheckpointSigner;
use buttonwood_merkle::log::MerkleLog;
use buttonwood_protocol::ClaimMode::{Automatic, Manual};
use buttonwood_protocol::*;
use futures::future::join_all;

use crate::harness::TOKEN;
use crate::three_chains::{LARGEST_TOKEN, ThreeChains, build_output};

pub struct History {
    /// By chain.
    pub exports: Vec<Vec<u8>>,
    /// That of chain 0.
    pub origin: ChainOrigin,
    /// Those of all chains.
    pub epochs: Vec<CertifiedEpoch>,
    pub operator_key: SecretKey,
    pub signer: CheckpointSigner,
}

/// Issues a token, pays both other chains, and claims some exits out of order.
async fn run_workload(chains: &ThreeChains, source: u32) {
    let (client, alice, wallet) = (&chains.client, &chains.alice, chains.alice.get_address());
    let (index, amount) = (2, Amount(5));
    let mut receipts = Vec::new();
    for operation in [
        TokenOperation::Create { index, amount, cap: Amount(20) },
        TokenOperation::Mint { index, amount },
        TokenOperation::Mint { index, amount },
    ] {
        let mut outputs = [(1, Manual), (1, Manual), (1, Manual), (2, Automatic), (2, Automatic)]
            .map(|(offset, mode)| build_output((source + offset) % 3, wallet, 1 << 62, mode));
        outputs.iter_mut().step_by(2).for_each(|output| output.reference = "é-7".parse().ok());
        let (issued, receipt) = tokio::join!(
            client.issue_token(alice, ChainId(source), generate_transfer_id(), wallet, operation),
            chains.withdraw(source, outputs.into())
        );
        issued.unwrap();
        receipts.push(receipt);
    }
    let (key, run_id) = (RecordKey([1; 16]), RecordRunId([2; 16]));
    let record = WalletRecord { run_id, value: vec![3; 5] };
    let changes = vec![RecordChange { key, expected: None, record }];
    for (guard, action) in [
        (None, Action::SetRecords { held_token: TOKEN, changes }),
        (
            Some(Box::new(RecordGuard { key, run_id })),
            Action::new_transfer(wallet, TOKEN, amount, "INV 8".parse().ok()),
        ),
    ] {
        let (chain, transfer_id) = (ChainId(source), generate_transfer_id());
        let operation = Operation { chain, transfer_id, valid_until_ms: u64::MAX, guard, action };
        client.submit(alice.sign_operation(client.get_network_id(), operation)).await.unwrap();
    }
    for output_index in [2, 0, 1] {
        let claims = receipts.iter().map(|receipt| client.claim_output(receipt, output_index));
        assert!(join_all(claims).await.iter().all(Result::is_ok));
    }
    for receipt in &receipts {
        client.wait_for_settlement(receipt).await.unwrap();
    }
}

/// Has chain 1 credit or return exits of both other chains, with and without deadlines.
async fn run_returns(chains: &ThreeChains) {
    let (client, blocked) = (&chains.client, Address([7; 20]));
    for action in [
        Action::SetWallet { wallet: blocked, state: WalletState::Blocked },
        Action::RequireOpenWallets { is_required: false },
    ] {
        let (chain, transfer_id, guard) = (ChainId(1), generate_transfer_id(), None);
        let operation = Operation { chain, transfer_id, valid_until_ms: u64::MAX, guard, action };
        let signed = chains.alice.sign_operation(client.get_network_id(), operation);
        client.submit(signed).await.unwrap();
    }
    let (open, reference) = (chains.alice.get_address(), "R-1".parse().ok());
    let send_outputs = |(source, recipients): (u32, [Address; 3])| async move {
        let outputs = recipients.into_iter().zip([Some(600), None, None]).map(|(to, lifetime)| {
            let terms = OutputTerms::new(true, lifetime);
            let reference = reference.filter(|_| lifetime.is_some());
            Output { terms, reference, ..build_output(1, to, 3, Automatic) }
        });
        let receipt = chains.withdraw(source, outputs.collect()).await;
        for exit in receipt.get_exits() {
            let is_credited = client.wait_for_credit(exit).await.is_ok();
            assert_eq!(is_credited, exit.payment.recipient == open);
        }
    };
    let transfers = [(0, [blocked, open, blocked]), (2, [open, blocked, blocked])];
    for _ in 0..3 {
        join_all(transfers.map(send_outputs)).await;
    }
}

impl History {
    pub async fn record() -> Self {
        let chains = ThreeChains::start().await;
        join_all((0..3).map(|source| run_workload(&chains, source))).await;
        run_returns(&chains).await;
        let output = build_output(0, chains.alice.get_address(), u128::MAX, Automatic);
        chains.settle_output(1, Output { token: LARGEST_TOKEN, ..output }).await;

        let (mut exports, mut origins, mut epochs) = (Vec::new(), Vec::new(), Vec::new());
        for chain in (0..3).map(ChainId) {
            let mut export = Vec::new();
            export_chain(&chains.client, chain, &mut export).await.unwrap();
            let (mut reader, header) = ExportReader::open(&export[..]).unwrap();
            epochs.extend(std::iter::from_fn(|| reader.read_epochs().unwrap()).flatten());
            origins.push(header.origin);
            exports.push(export);
        }
        let deployment = chains.cluster.get_deployment();
        let aggregator = NodeId::Replica { group: GroupId::Aggregator, index: 0 };
        let signer = CheckpointSigner {
            network: deployment.get_network_id(),
            current_key: deployment.load_node(aggregator).unwrap().signing_keys.remove(0),
            retired: None,
        };
        let operator_key = deployment.read_operator_key().unwrap();
        Self { exports, origin: origins.remove(0), epochs, operator_key, signer }
    }

    /// Returns the entry that retires the key after the median of the claimed checkpoints.
    pub fn rotate_aggregator_key(&mut self) -> RegistryEntry {
        let claims = self.epochs.iter().flat_map(|epoch| &epoch.record.witness.input.claims);
        let mut checkpoints = Vec::from_iter(claims.map(|claims| claims.checkpoint.checkpoint));
        checkpoints.sort_by_key(|checkpoint| checkpoint.sequence);
        // No witness names the checkpoints whose leaves stay zero.
        let mut leaves =
            vec![Hash::default(); checkpoints[checkpoints.len() / 2].sequence as usize];
        for checkpoint in checkpoints {
            if let Some(leaf) = leaves.get_mut(checkpoint.sequence as usize - 1) {
                *leaf = hash_retired_checkpoint_leaf(&checkpoint.compute_hash());
            }
        }
        let (log, key) = (MerkleLog::new(leaves), SecretKey::from_seed([9; 32]));
        let (version, network) = (RegistryVersion(1), self.signer.network);
        let change = RegistryChange::RotateAggregatorKey { key: key.get_public_key() };
        let update = RegistryUpdate::sign(version, change, network, &self.operator_key);
        let retirement =
            KeyRetirement::sign(version, log.get_size(), log.get_root(), network, &key);
        self.signer.retired = Some((std::mem::replace(&mut self.signer.current_key, key), log));
        RegistryEntry { update, retirement: Some(retirement) }
    }
}
