//! Outflow limits and the token authority through rows, blocks, rewinds and replays.

use buttonwood_messages::recovery::AcceptedLoss;
use buttonwood_protocol::testing::{TOKEN, build_withdrawal, derive_key};
use buttonwood_protocol::{
    Action, EpochExtension, EpochRecord, Operation, OutflowLimit, RegistryVersion, TransferId,
    decode,
};

use super::*;
use crate::testing::{TestChain, build_row_command};
use crate::{EpochSource, RefusalChanges, SealedEpoch};

const LIMIT: OutflowLimit = OutflowLimit { capacity: Amount(10), refill_per_second: Amount(0) };

fn get_wallet(index: u32) -> Address {
    derive_key("wallet", index).get_public_key().into()
}

fn build_withdrawal_action(amount: u128) -> Action {
    Action::Withdraw { outputs: vec![build_withdrawal(1, amount).to_output(0)] }
}

/// Applies the rows of an epoch in which each wallet of `actions` signs its action.
fn apply_rows(
    chain: &mut TestChain,
    extension: EpochExtension,
    actions: Vec<(u32, Action)>,
    skips_block: bool,
) -> EpochRecord {
    let (header, network) =
        (chain.machine.get_header().clone(), chain.network.registry.get_network());
    let operations = (0..).zip(actions).map(|(index, (wallet, action))| {
        let transfer_id = TransferId((u128::from(header.height.0) << 8 | index).to_be_bytes());
        let valid_until_ms = u64::MAX;
        Operation { chain: ChainId(0), transfer_id, valid_until_ms, guard: None, action }
            .sign(network, &derive_key("wallet", wallet))
    });
    let mut input = chain.network.build_input(0, Vec::new(), Vec::new());
    input.extension = extension;
    let epoch = chain.complete_epoch(input, operations.collect());
    let entry = chain.machine.build_entry(&chain.store, epoch);
    let operations = entry.operations.clone();
    let sealed = SealedEpoch {
        run: RunId(0),
        height: header.height.next(),
        stored_height: Height(header.stored_height.0 + entry.inclusions.len() as u64),
        entry,
        refusals: RefusalChanges::default(),
        skips_block,
    };
    let epoch = chain.machine.apply(&mut chain.store, &build_row_command(sealed, None)).unwrap();
    EpochRecord { witness: decode(&epoch.witness).unwrap(), operations }
}

fn build_extension(new_authority: Option<u32>) -> EpochExtension {
    EpochExtension {
        returns: Vec::new(),
        refunds: Vec::new(),
        outflow_limits: vec![(TOKEN, LIMIT)],
        new_authority: new_authority.map(get_wallet),
    }
}

fn pass_authority(from: u32, to: u32) -> (u32, Action) {
    (from, Action::SetTokenAuthority { authority: get_wallet(to) })
}

#[test]
fn every_form_of_history_regenerates_the_extension_and_a_rewind_restores_the_authority() {
    for skips_block in [false, true] {
        let mut chain = TestChain::new();
        let mut records = vec![
            apply_rows(&mut chain, build_extension(None), vec![pass_authority(0, 1)], skips_block),
            apply_rows(
                &mut chain,
                build_extension(Some(2)),
                vec![pass_authority(1, 4), (0, build_withdrawal_action(6)), pass_authority(2, 3)],
                skips_block,
            ),
        ];
        assert_eq!(records[1].operations.len(), 2, "the replaced authority is refused");
        assert_eq!(records[1].witness.input.extension, build_extension(Some(2)));
        while chain.prepare_compaction().is_none() && records.len() < 300 {
            let actions = vec![(0, build_withdrawal_action(3))];
            records.push(apply_rows(&mut chain, build_extension(None), actions, skips_block));
        }
        assert_eq!(records.iter().map(|it| it.witness.input.withdrawals.len()).sum::<usize>(), 2);
        chain.compact_history();
        chain.reload_from_snapshot();
        let blocks = tables::BLOCKS.list_after(&chain.store, None, 1);
        assert_eq!(blocks.is_empty(), skips_block);
        for (height, expected) in (1..=3).map(Height).zip(&records) {
            let source = EpochSource::locate(&chain.store.get_view(), ChainId(0), height, None);
            let epochs = source.unwrap().read_records().unwrap();
            let epoch = epochs.iter().find(|it| it.certificate.header.height == height);
            assert_eq!(epoch.unwrap().record, *expected);
        }
        for (height, wallet) in [(2, 3), (1, 1), (0, 0)] {
            chain.machine.rewind_to(&mut chain.store, Height(height), drop);
            assert_eq!(chain.machine.get_token_authority(), get_wallet(wallet));
        }
        assert!(chain.machine.list_outflow_levels(&chain.store).is_empty());
    }
}

#[tokio::test]
async fn a_replay_keeps_the_epochs_from_before_a_change_of_the_rules() {
    let (mut chain, registry_version) = (TestChain::new(), RegistryVersion(3));
    let mut actions = Vec::from([6, 5, 4].map(|amount| (0, build_withdrawal_action(amount))));
    actions.push(pass_authority(0, 1));
    apply_rows(&mut chain, EpochExtension::default(), actions, false);
    let (expected, rules_version) = (chain.machine.get_header().clone(), RegistryVersion(2));
    let rules = ChainRules {
        successor: None,
        outflow_limits: [(TOKEN, LIMIT)].into(),
        authority_replacement: Some((rules_version, get_wallet(2))),
    };
    let loss =
        AcceptedLoss { registry_version, cut_sequence: 0, cut_time_ms: 0, accepted_at_ms: 7 };
    let exception = Some(RuleException { rules_version, loss_accepted_at_ms: 7 });
    let plan = chain.machine.plan_replay(&chain.store, Height(0), loss, rules, exception);
    let command = plan.await.unwrap();
    chain.machine.apply(&mut chain.store, &command.compress());
    assert_eq!(chain.machine.get_header(), &expected);
    assert_eq!(tables::EXCEPTED_LOSS.get(&chain.store, &()), Some(7));
}

#[tokio::test]
async fn a_replay_drops_what_the_rules_of_the_loss_refuse() {
    let mut chain = TestChain::new();
    let mut actions = Vec::from([6, 5, 4].map(|amount| (0, build_withdrawal_action(amount))));
    actions.push(pass_authority(0, 1));
    apply_rows(&mut chain, EpochExtension::default(), actions, false);
    let registry_version = RegistryVersion(3);
    let rules = ChainRules {
        successor: None,
        outflow_limits: [(TOKEN, LIMIT)].into(),
        authority_replacement: Some((RegistryVersion(2), get_wallet(2))),
    };
    let loss =
        AcceptedLoss { registry_version, cut_sequence: 0, cut_time_ms: 0, accepted_at_ms: 0 };
    let plan = chain.machine.plan_replay(&chain.store, Height(0), loss, rules, None);
    let command = plan.await.unwrap();
    chain.machine.apply(&mut chain.store, &command.compress());

    let exits = &chain.machine.get_unstored_epochs()[0].executed.exits;
    assert_eq!(Vec::from_iter(exits.iter().map(|exit| exit.payment.amount.0)), [6, 4]);
    assert_eq!(chain.machine.get_token_authority(), get_wallet(2));
    assert_eq!(chain.machine.list_outflow_levels(&chain.store)[&TOKEN].amount, Amount::ZERO);
}
