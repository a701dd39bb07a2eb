//! Measures what a follower spends on one item, for the same epochs as rows and as entries of 0.3.0.
//!
//! `cargo run --release -p buttonwood-chain-state --example apply_cost`. It needs Linux.

use buttonwood_chain_state::testing::{TestChain, build_row_command};
use buttonwood_chain_state::{Command, SealedEpoch};
use buttonwood_protocol::testing::TOKEN;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, Operation, Output, OutputTerms, PublicKey, Signature,
    SignedOperation, TransferId, WalletKey,
};
use buttonwood_replication::StateMachine;
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const WALLET_COUNT: f64 = 1e6;
/// Of each kind.
const ITEM_COUNT: usize = 96_000;
const CLOCK_TICK_NS: usize = 10_000_000;

/// Returns the CPU time of all threads.
fn read_cpu_time_ns() -> usize {
    let status = std::fs::read_to_string("/proc/self/stat").unwrap();
    let fields = status.rsplit_once(')').unwrap().1.split_whitespace();
    CLOCK_TICK_NS * fields.skip(11).take(2).map(|it| it.parse::<usize>().unwrap()).sum::<usize>()
}

/// Follows Zipf's law.
fn draw_wallet(random: &mut StdRng) -> WalletKey {
    let rank = WALLET_COUNT.powf(random.random()) as u64;
    WalletKey::Ed25519(PublicKey(StdRng::seed_from_u64(rank).random()))
}

fn draw_output(random: &mut StdRng, destination: u32, wallet: &WalletKey, amount: u128) -> Output {
    let (recipient, amount) =
        (wallet.compute_address(), Amount(amount + random.random_range(0..amount)));
    let (destination, claim_mode) = (ChainId(destination), ClaimMode::Automatic);
    Output {
        destination,
        recipient,
        token: TOKEN,
        amount,
        claim_mode,
        reference: None,
        terms: OutputTerms::Final,
    }
}

/// Returns epochs that credit wallets, and epochs in which those withdraw. A replica checks no signature.
fn seal_epochs(epoch_size: usize, skips_block: bool) -> [Vec<SealedEpoch>; 2] {
    let (mut chain, random) = (TestChain::new(), &mut StdRng::seed_from_u64(1));
    let wallets = Vec::from_iter((0..ITEM_COUNT).map(|_| draw_wallet(random)));
    let valid_until_ms = chain.network.genesis.time_ms + 60_000;
    [true, false].map(|is_credit| {
        Vec::from_iter(wallets.chunks(epoch_size).map(|wallets| {
            let (mut bundles, mut operations) = (Vec::new(), Vec::new());
            if is_credit {
                let withdrawals = Vec::from_iter(wallets.iter().map(|wallet| {
                    let (sender, id) = (draw_wallet(random).compute_address(), random.random());
                    draw_output(random, 0, wallet, 1_000_000).to_withdrawal(
                        sender,
                        TransferId(id),
                        0,
                    )
                }));
                bundles = chain.network.certify_withdrawals(1, withdrawals);
            } else {
                operations.extend(wallets.iter().map(|signer| {
                    let (destination, recipient) = (random.random_range(1..3), draw_wallet(random));
                    let outputs = vec![draw_output(random, destination, &recipient, 100_000)];
                    let operation = Operation {
                        chain: ChainId(0),
                        transfer_id: TransferId(random.random()),
                        valid_until_ms: valid_until_ms + random.random_range(0..200),
                        action: Action::Withdraw { outputs },
                        guard: None,
                    };
                    SignedOperation {
                        signer: signer.clone(),
                        operation,
                        signature: Signature(random.random()).into(),
                    }
                }));
            }
            let sealed = chain.seal_epoch(bundles, operations, skips_block);
            chain
                .machine
                .apply(&mut chain.store, &build_row_command(sealed.clone(), None))
                .unwrap();
            sealed
        }))
    })
}

/// Returns the nanoseconds, log bytes and archive bytes for each item. The time includes one flush.
fn apply_commands(chain: &mut TestChain, commands: &[Bytes]) -> [usize; 3] {
    let (start_ns, start_bytes) = (read_cpu_time_ns(), chain.store.get_local_offsets().end);
    commands.iter().for_each(|it| _ = chain.machine.apply(&mut chain.store, it).unwrap());
    chain.machine.prepare_flush(&mut chain.store);
    chain.store.freeze().run();
    let archive_bytes = (chain.store.get_local_offsets().end - start_bytes) as usize;
    [read_cpu_time_ns() - start_ns, commands.iter().map(Bytes::len).sum(), archive_bytes]
        .map(|total| total / ITEM_COUNT)
}

fn main() {
    println!("epoch_size in_blocks form items [ns, log_bytes, archive_bytes]");
    for (epoch_size, skips_block) in [(8_000, true), (200, true), (200, false), (10, false)] {
        let phases = seal_epochs(epoch_size, skips_block);
        for form in ["old", "rows"].repeat(3) {
            let mut chain = TestChain::new();
            for (items, epochs) in ["credits", "withdrawals"].into_iter().zip(&phases) {
                let commands = Vec::from_iter(epochs.iter().cloned().map(|sealed| match form {
                    "old" => Command::SealedEpoch(sealed).compress(),
                    _ => build_row_command(sealed, None),
                }));
                let costs = apply_commands(&mut chain, &commands);
                println!("{epoch_size} {} {form} {items} {costs:?}", !skips_block);
            }
        }
    }
}
