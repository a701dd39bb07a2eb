//! Writes the exports of a synthetic network, to time `audit` and `reconcile`, and prints its id.
//!
//! Arguments: `OUTPUT_DIRECTORY CHAIN_COUNT WALLET_COUNT ROUND_COUNT TRANSFERS_PER_ROUND`. In a round,
//! each chain certifies one epoch and credits the previous round's exits. Chains, wallets and
//! transfer ids are drawn uniformly.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::Path;

use buttonwood_audit::{ChainOrigin, ExportHeader, ExportWriter};
use buttonwood_merkle::hash_parts;
use buttonwood_protocol::testing::{TOKEN, TestNetwork, derive_key};
use buttonwood_protocol::*;
use rayon::prelude::*;

const WALLET_BALANCE: Amount = Amount(1 << 40);

/// Wallet `index` is on chain `index % chain_count`.
fn build_network(chain_count: u32, wallets: &[SecretKey]) -> TestNetwork {
    let mut network = TestNetwork::new(chain_count, Amount(0), Position(0));
    for (index, key) in wallets.iter().enumerate() {
        let (wallet, chain) = (key.get_public_key().into(), index % chain_count as usize);
        let allocation = Allocation { wallet, token: TOKEN, amount: WALLET_BALANCE };
        network.chain_geneses[chain].allocations.push(allocation);
    }
    assign_issued_amounts(&mut network.chain_geneses, &[].into()).unwrap();
    network.states = network.chain_geneses.iter().map(|it| it.build_state().unwrap()).collect();
    for (chain, state) in network.genesis.chains.iter_mut().zip(&network.states) {
        chain.first_header = state.get_header().clone();
    }
    network.registry = Registry::from_genesis(&network.genesis).unwrap();
    network
}

fn sign_transfer(number: u64, wallets: &[SecretKey], registry: &Registry) -> SignedOperation {
    let (random, chain_count) = (hash_parts(&[&number.to_le_bytes()]), registry.get_chain_count());
    let (transfer_id, [sender, recipient, offset, _]): (_, [u32; 4]) = decode(&random).unwrap();
    let (sender, recipient) = (sender as usize % wallets.len(), recipient as usize % wallets.len());
    let chain = ChainId(sender as u32 % chain_count);
    let output = Output {
        destination: ChainId((chain.0 + 1 + offset % (chain_count - 1)) % chain_count),
        recipient: wallets[recipient].get_public_key().into(),
        token: TOKEN,
        amount: Amount(1),
        claim_mode: ClaimMode::Automatic,
        reference: None,
        terms: OutputTerms::Final,
    };
    let action = Action::Withdraw { outputs: vec![output] };
    Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None }
        .sign(registry.get_network(), &wallets[sender])
}

/// Adds the claims of `epoch`'s exits to `claims`, which is by destination.
fn add_claims(
    epoch: &ExecutedEpoch,
    inclusion: &CheckpointInclusion,
    claims: &mut [Vec<ClaimBundle>],
) {
    let indexes = Vec::from_iter(0..epoch.exits.len() as u64);
    let get_destination = |index: &u64| epoch.exits[*index as usize].destination.0 as usize;
    let runs = indexes.chunk_by(|left, right| get_destination(left) == get_destination(right));
    for run in runs.flat_map(|run| run.chunks(limits::MAX_BUNDLE_EXITS)) {
        claims[get_destination(&run[0])].push(ClaimBundle::from_epoch(epoch, inclusion, run));
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let directory = Path::new(&arguments[0]);
    let [chain_count, wallet_count, round_count, transfer_count] =
        [1, 2, 3, 4].map(|index| arguments[index].parse::<u32>().unwrap());
    let wallets: Vec<_> =
        (0..wallet_count).into_par_iter().map(|index| derive_key("wallet", index)).collect();
    let mut network = build_network(chain_count, &wallets);
    fs::create_dir_all(directory).unwrap();
    let mut writers = Vec::from_iter(network.chain_geneses.iter().cloned().map(|chain_genesis| {
        let file = File::create(directory.join(format!("chain-{}.export", chain_genesis.chain)));
        let origin = ChainOrigin {
            genesis: network.genesis.clone(),
            registry_entries: Vec::new(),
            chain_genesis,
        };
        let header = ExportHeader {
            base_height: Height(0),
            last_height: Height(round_count.into()),
            origin,
        };
        ExportWriter::new(BufWriter::new(file.unwrap()), &header).unwrap()
    }));
    let mut claims = vec![Vec::new(); chain_count as usize];
    for round in 0..u64::from(round_count) {
        let numbers =
            (0..transfer_count).into_par_iter().map(|index| round << 32 | u64::from(index));
        let signed = numbers.map(|number| sign_transfer(number, &wallets, &network.registry));
        let mut operations = vec![Vec::new(); chain_count as usize];
        for signed in signed.collect::<Vec<_>>() {
            operations[signed.operation.chain.0 as usize].push(signed);
        }
        let inputs = operations.par_iter().zip(&mut claims).zip(0..chain_count).map(
            |((operations, claims), chain)| {
                let batch = LedgerBatch::new(operations, 0);
                let ledger_hash = batch.compute_ledger_hash();
                EpochInput {
                    ledger_hash,
                    ..network.build_input(chain, std::mem::take(claims), batch.withdrawals)
                }
            },
        );
        let inputs = (0..).zip(inputs.collect::<Vec<_>>());
        let epochs = Vec::from_iter(
            inputs.map(|(chain, input)| network.execute_epoch(chain, input).unwrap()),
        );
        let inclusions =
            network.certify_headers(&Vec::from_iter(epochs.iter().map(|(epoch, _)| &epoch.header)));
        for (((epoch, witness), inclusion), operations) in
            epochs.into_iter().zip(inclusions).zip(operations)
        {
            add_claims(&epoch, &inclusion, &mut claims);
            let writer = &mut writers[epoch.header.chain.0 as usize];
            let certificate = Certificate { header: epoch.header, inclusion };
            writer
                .write_epoch(&CertifiedEpoch {
                    certificate,
                    record: EpochRecord { witness, operations },
                })
                .unwrap();
        }
    }
    writers.into_iter().for_each(|writer| drop(writer.finish().unwrap()));
    println!("{}", network.registry.get_network());
}
