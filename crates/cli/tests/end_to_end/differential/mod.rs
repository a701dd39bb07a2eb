//! The independent Python checker and the Rust code give the same verdicts, on a real cluster's
//! epochs and on mutations of them.

mod cases;
mod chain_rules;
mod history;
mod refunds;
mod witness_rules;

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use buttonwood_audit::{audit_export, encode_export};
use buttonwood_fuzz::mutation::mutate_bytes;
use buttonwood_fuzz::witness_mutation::mutate_witness;
use buttonwood_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::cases::Cases;
use self::history::History;

/// Each is for one registry; the second has a retired aggregator key.
const BYTE_MUTATION_COUNT: usize = 1_000;
const FIELD_MUTATION_COUNT: usize = 3_000;
const REGISTRY_MUTATION_COUNT: usize = 300;

fn run_python_checker(command: &str, path: &Path, contents: &[u8]) -> Output {
    fs::write(path, contents).unwrap();
    Command::new("python3")
        .env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../python-checker"))
        .args(["-B", "-m", "buttonwood_checker", command])
        .arg(path)
        .output()
        .expect("python3 is installed")
}

/// Returns whether both accept `export`.
fn compare_export(path: &Path, export: &[u8]) -> bool {
    let (rust, python) =
        (audit_export(export, None), run_python_checker("verify-export", path, export));
    match &rust {
        Ok(auditor) => {
            let expected = hex::encode(auditor.get_header().compute_hash());
            assert!(String::from_utf8_lossy(&python.stdout).contains(&expected), "{python:?}");
        }
        Err(error) => assert!(python.stderr.starts_with(b"error: "), "{error}, but {python:?}"),
    }
    rust.is_ok()
}

fn compare_exports(history: &History, path: &Path) {
    for export in &history.exports {
        assert!(compare_export(path, export));
    }
    // The network commits to each of these chain geneses, so only their own rules can refuse them.
    let build_token = |index, issued| GenesisToken {
        index,
        supply: TokenSupply { issued: Amount(issued), cap: Amount(5) },
    };
    for (tokens, is_valid) in [
        ([build_token(0, 5), build_token(1, 5)], true),
        ([build_token(0, 5), build_token(0, 5)], false),
        ([build_token(1, 5), build_token(0, 5)], false),
        ([build_token(0, 5), build_token(1, 6)], false),
    ] {
        let mut origin = history.origin.clone();
        origin.chain_genesis.tokens = tokens.into();
        origin.genesis.chains[0].first_header = build_unchecked_header(&origin.chain_genesis);
        let export = encode_export(&origin, Height(0), &[]);
        assert_eq!(compare_export(path, &export), is_valid, "{tokens:?}");
    }
}

/// Returns the first header that `genesis` would have if nothing about it were checked.
fn build_unchecked_header(genesis: &ChainGenesis) -> EpochHeader {
    const CHAIN_GENESIS_TAG: u8 = 0x1d;
    let mut state = ChainGenesis { tokens: Vec::new(), ..genesis.clone() }.build_state().unwrap();
    for GenesisToken { index, supply } in &genesis.tokens {
        let token = TokenId { issuer: genesis.chain, index: *index };
        state.balances.set_supply(token, *supply, &buttonwood_merkle::map::NoSource).unwrap();
    }
    EpochHeader {
        balance_root: state.balances.compute_root(),
        ledger_hash: buttonwood_merkle::hash_parts(&[&[CHAIN_GENESIS_TAG], &encode(genesis)]),
        ..state.get_header().clone()
    }
}

fn add_witness_cases(cases: &mut Cases, history: &History, random: &mut StdRng) {
    let mut witnesses = Vec::from_iter(history.epochs.iter().map(|epoch| {
        let mut witness = epoch.record.witness.clone();
        cases.add_witness(&encode(&witness));
        history.signer.sign_checkpoints(&mut witness);
        let header = cases.add_witness(&encode(&witness));
        // Ed25519 is deterministic, so until the rotation this is the exported witness.
        assert_eq!(header.as_ref(), Some(&epoch.certificate.header));
        witness
    }));
    witnesses.retain(|Witness { input, .. }| input.claims.len() + input.withdrawals.len() > 0);
    for witness in witnesses.iter().cycle().take(BYTE_MUTATION_COUNT) {
        cases.add_witness(&mutate_bytes(&encode(witness), random));
    }
    for witness in witnesses.iter().cycle().take(FIELD_MUTATION_COUNT) {
        cases.add_witness(&encode(&mutate_witness(witness, &history.signer, random)));
    }
}

/// Checks the witnesses with references while a genesis of version 1 is upgraded chain by chain.
fn add_upgrade_cases(cases: &mut Cases, history: &History) {
    let genesis =
        Genesis { protocol_version: ProtocolVersion::V1, ..history.origin.genesis.clone() };
    cases.add_genesis(&encode(&genesis));
    for chains in [&[][..], &[1, 0], &[0, 3], &[0], &[0, 1], &[1, 2]] {
        let change =
            RegistryChange::UpgradeChains { chains: chains.iter().copied().map(ChainId).collect() };
        let (version, network) = (cases.get_next_version(), genesis.compute_network_id());
        let update = RegistryUpdate::sign(version, change, network, &history.operator_key);
        cases.add_entry(&encode(&RegistryEntry { update, retirement: None }));
    }
    let witnesses = history.epochs.iter().map(|epoch| &epoch.record.witness);
    // The checkpoints of claims are signed for another network.
    for witness in witnesses.filter(|it| it.version == 2 && it.input.claims.is_empty()) {
        let is_valid = [0, 1, 2].map(|version| {
            let mut witness = witness.clone();
            witness.input.registry_version = RegistryVersion(version);
            cases.add_witness(&encode(&witness)).is_some()
        });
        assert_eq!(is_valid, [false, false, true]);
    }
}

fn add_registry_cases(cases: &mut Cases, history: &History, random: &mut StdRng) {
    let (genesis, operator_key) = (&history.origin.genesis, &history.operator_key);
    for _ in 0..REGISTRY_MUTATION_COUNT {
        cases.add_genesis(&mutate_bytes(&encode(genesis), random));
    }
    let mut foreign_issuer = genesis.clone();
    foreign_issuer.listed_tokens[0].token.issuer = ChainId(3);
    cases.add_genesis(&encode(&foreign_issuer));

    cases.add_genesis(&encode(genesis));
    for _ in 0..REGISTRY_MUTATION_COUNT {
        let number = random.random_range(0..8);
        // The key of all zeros has small order.
        let key = match number {
            0 => PublicKey([0; 32]),
            _ => SecretKey::from_seed([number; 32]).get_public_key(),
        };
        let (chain, checker) = (ChainId(u32::from(number).pow(2)), CheckerId(number.into()));
        let quota = Quota { exits_per_second: random.random_range(0..3), burst_seconds: 1 };
        let change = match random.random_range(0..10) {
            0 => {
                RegistryChange::AdmitChain { key, quota, ledger_hash: [1; 32], has_replicas: true }
            }
            1 => RegistryChange::SetChainActive { chain, is_active: random.random() },
            2 => RegistryChange::SetChainQuota { chain, quota },
            3 => RegistryChange::RotateChainKey { chain, key },
            4 => RegistryChange::ListToken(buttonwood_protocol::TokenListing {
                token: TokenId { issuer: chain, index: random.random_range(0..40) },
                symbol: format!(
                    "{}{}",
                    ["A", "A-", "a", "", "É"][random.random_range(0..5)],
                    random.random_range(0..4)
                ),
                decimals: random.random_range(36..40),
            }),
            5 => RegistryChange::AddChecker { key },
            6 => RegistryChange::RemoveChecker { checker },
            7 => RegistryChange::SetAttestationThreshold { threshold: number },
            8 => RegistryChange::RotateCheckerKey {
                checker: CheckerId(random.random_range(0..4)),
                key,
            },
            _ => RegistryChange::RotateAggregatorKey { key },
        };
        let update = RegistryUpdate::sign(
            cases.get_next_version(),
            change,
            history.signer.network,
            operator_key,
        );
        let entry = encode(&RegistryEntry { update, retirement: None });
        cases.add_entry(&mutate_bytes(&entry, random));
        cases.add_entry(&entry);
    }
}

/// Only the last revert is valid. It voids every checkpoint of the second key.
fn add_revert_cases(cases: &mut Cases, history: &History) {
    let (_, log) = history.signer.retired.as_ref().unwrap();
    let (version, network) = (cases.get_next_version(), history.signer.network);
    let (count, root, next_key) = (log.get_size(), log.get_root(), SecretKey::from_seed([10; 32]));
    for (key_version, count) in [(1, count), (0, count + 1), (0, count)] {
        let (key, key_version) = (next_key.get_public_key(), RegistryVersion(key_version));
        let change = RegistryChange::RevertCheckpoints { key, key_version };
        cases.add_entry(&encode(&RegistryEntry {
            update: RegistryUpdate::sign(version, change, network, &history.operator_key),
            retirement: Some(KeyRetirement::sign(version, count, root, network, &next_key)),
        }));
    }
    assert_eq!(cases.count_refusals("installed no retired aggregator key"), 2);
    for epoch in &history.epochs {
        let mut witness = epoch.record.witness.clone();
        history.signer.sign_checkpoints(&mut witness);
        cases.add_witness(&encode(&witness));
    }
}

#[tokio::test]
async fn the_python_checker_agrees_on_real_and_mutated_epochs() {
    let mut history = History::record().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    compare_exports(&history, &path);

    let (mut cases, mut random) = (Cases::default(), StdRng::seed_from_u64(0));
    add_registry_cases(&mut cases, &history, &mut random);
    cases.add_genesis(&encode(&history.origin.genesis));
    add_witness_cases(&mut cases, &history, &mut random);
    let rotation = encode(&history.rotate_aggregator_key());
    for _ in 0..REGISTRY_MUTATION_COUNT {
        cases.add_entry(&mutate_bytes(&rotation, &mut random));
    }
    cases.add_entry(&rotation);
    add_witness_cases(&mut cases, &history, &mut random);
    add_revert_cases(&mut cases, &history);
    add_upgrade_cases(&mut cases, &history);

    let python = run_python_checker("verify-witnesses", &path, cases.text.as_bytes());
    cases.compare_verdicts(&python);
    // The mutations must get past decoding and the roots. Each of these causes occurs over 200 times in a run.
    for cause in
        ["reached a pruned node", "not included in epoch", "invalid range_start", "below height"]
    {
        assert!(cases.count_refusals(cause) > 0, "no mutation was refused with {cause:?}");
    }
    // `add_upgrade_cases` constructs these. `witness_rules` constructs a violation of each other rule.
    for cause in ["does not upgrade chain", "already has protocol version 2"] {
        assert!(cases.count_refusals(cause) > 0, "no case was refused with {cause:?}");
    }
}
