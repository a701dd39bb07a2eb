//! Every message is dropped, repeated, delayed or forged, during failovers, policy changes, a listing,
//! abandonments and recoveries. Every exit that the last policy allows has to be credited, and every
//! returnable one of a source that it does not block has to end.

use std::time::Duration;

use buttonwood_delivery::wire::{Acknowledgement, PeerMessage, RouterItem};
use buttonwood_delivery::{ExitFilter, Generation};
use buttonwood_protocol::testing::{TOKEN, build_withdrawal};
use buttonwood_protocol::{Amount, ChainId, ClaimMode, Gap, PaymentTerms, Position};
use buttonwood_runtime::Host;

use crate::cluster::*;
use crate::mock_chain::iterate_deliverable_exits;
use crate::mock_router::{Delivery, run_mock_router};

const SEED_COUNT: u64 = 12;
/// Covers a repeat of a notice at its longest interval through each router.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(300);

/// What a gateway may do, by crashing and pausing.
pub fn lose_messages(delivery: Delivery, host: &Host) -> Vec<Delivery> {
    let delay = Duration::from_millis(host.get_random_u64() % 20_000);
    match host.get_random_u64() % 4 {
        0 => Vec::new(),
        1 => vec![delivery.clone(), Delivery { delay, ..delivery }],
        2 => vec![Delivery { delay, ..delivery }],
        _ => vec![delivery],
    }
}

fn forge_messages(delivery: Delivery, host: &Host) -> Vec<Delivery> {
    let draw = |count: u64| host.get_random_u64() % count;
    let start = draw(2) * draw(500);
    let end = [Position(start + 1 + draw(50)), Gap::OPEN_END][draw(2) as usize];
    let ranges = vec![Gap { start: Position(start), end }];
    let filter = [ExitFilter::BLOCKING, ExitFilter::default()][draw(2) as usize].clone();
    let item = match draw(9) {
        0 => RouterItem::Message(PeerMessage::Notice(ranges)),
        1 => RouterItem::Message(PeerMessage::Missing(ranges, Default::default())),
        2 => RouterItem::Message(PeerMessage::Committed(ranges)),
        3 => RouterItem::Message(PeerMessage::Rejected(ranges[0])),
        4 => RouterItem::Unreachable,
        5 => RouterItem::Subscribed(filter.compute_id()),
        6 => RouterItem::Filter(filter.into()),
        _ => RouterItem::Message(PeerMessage::Acknowledgement(Acknowledgement {
            generation: Generation(draw(3).into()),
            claimed: ranges,
            filter_id: filter.compute_id(),
            is_truncated: draw(2) == 0,
            return_share: Some(draw(3).pow(15) as u16),
        })),
    };
    let Delivery { sender, recipient, delay, .. } = delivery;
    let reply = Delivery { sender: recipient, recipient: sender, item: item.clone(), delay };
    let delivery = match draw(6) {
        0 => delivery.alter_body(|body| body.exits[0].payment.amount.0 += 1),
        1 => delivery.alter_body(|body| body.exits[0].range_start = Position(0)),
        2 => Delivery { sender: ChainId(draw(4) as u32), ..delivery },
        3 => Delivery { item, ..delivery },
        _ => delivery,
    };
    [lose_messages(delivery, host), vec![reply]].concat()
}

fn publish_random_epoch(cluster: &mut Cluster, source: u32) {
    let mut draw = |count: u64| cluster.simulation.draw_random(0..=count - 1);
    let withdrawals = Vec::from_iter((0..1 + draw(6)).map(|_| {
        let destination = (source + 1 + draw(2) as u32) % CHAIN_COUNT;
        let mut withdrawal = build_withdrawal(destination, 1 + u128::from(draw(9)));
        match draw(6) {
            0 => withdrawal.payment.claim_mode = ClaimMode::Manual,
            1 => withdrawal.payment.token = get_unlisted_token(source),
            _ => {}
        }
        if draw(2) == 0 {
            withdrawal.payment.terms = PaymentTerms::Returnable;
        }
        withdrawal
    }));
    let is_over_quota = draw(20) == 0;
    cluster.publish_altered_epoch(source, withdrawals, |_, certificate| {
        certificate.inclusion.is_over_quota = is_over_quota;
    });
}

fn run_seed(seed: u64) {
    let mut cluster = Cluster::with_seed(seed);
    let has_gateways = !seed.is_multiple_of(3);
    if !has_gateways {
        cluster.disable_gateways();
    } else if seed % 3 == 1 {
        cluster.start_node(GATEWAYS[0], |context| run_mock_router(context, lose_messages));
    }
    if seed % 4 != 3 {
        cluster.start_node(PRIMARY_RELAYER, |context| run_mock_router(context, forge_messages));
    }
    cluster.get_chain(DESTINATION).lock_state().has_fixed_cadence = seed.is_multiple_of(5);
    cluster.chains.iter().for_each(|chain| chain.lock_state().returns_per_second = Some(2));
    cluster.start_remaining_nodes();
    let machines = Vec::from_iter(cluster.machines.values().copied());
    let (mut generation, mut listed_token_chains) = (0, Vec::new());
    let mut recovering_chains = Vec::<u32>::new();
    for _ in 0..150 {
        let source = cluster.simulation.draw_random(0..=2) as u32;
        publish_random_epoch(&mut cluster, source);
        let mut draw = |count: u64| cluster.simulation.draw_random(0..=count - 1);
        let (machine, id) = (machines[draw(machines.len() as u64) as usize], draw(3) as u32);
        let (action, value, duration_ms) = (draw(20), draw(1_000), draw(40).pow(3) / 16);
        let chain = cluster.chains[id as usize].clone();
        match action {
            0 => cluster.simulation.restart_process(machine),
            1 => cluster.simulation.reset_connections(machine),
            2 => cluster.simulation.partition_machines(&[machine]),
            3 | 4 => cluster.simulation.heal_network(),
            5 | 6 => _ = chain.leader.send_replace(Some(value as u8 % 3)),
            7 => chain.lock_state().drop_count = 2,
            8 => chain.update_policy(|it| {
                _ = it.minimum_amounts.insert(TOKEN, Amount(u128::from(value % 7)))
            }),
            9 => chain.update_policy(|it| it.blocked_sources = [ChainId(value as u32 % 9)].into()),
            10 => chain.update_policy(|policy| {
                let tokens = [TOKEN, get_unlisted_token(value as u32 % 3)];
                policy.accepted_tokens = value.is_multiple_of(2).then(|| tokens.into());
            }),
            11 => chain.lock_state().is_certification_stalled = true,
            12 | 13 => chain.abandon_uncertified_epochs(),
            14 if value < 200 => {
                cluster.list_token(id, get_unlisted_token(SOURCE));
                listed_token_chains.push(id);
            }
            15 if recovering_chains.is_empty() && value < 200 => {
                (generation, recovering_chains) = (generation + 1, Vec::from_iter(0..CHAIN_COUNT));
            }
            _ if recovering_chains.contains(&id) => {
                recovering_chains.retain(|other| *other != id);
                let cut_height = chain.lock_state().height * value / 1_000;
                chain.recover(generation, cut_height);
            }
            _ => {}
        }
        cluster.run_for_ms(duration_ms);
    }
    cluster.simulation.heal_network();
    recovering_chains.iter().for_each(|id| cluster.get_chain(*id).recover(generation, 0));
    let mut registry = cluster.get_registry();
    for id in 0..CHAIN_COUNT {
        cluster.get_chain(id).lock_state().is_certification_stalled = false;
        if !listed_token_chains.is_empty() {
            cluster.list_token(id, get_unlisted_token(SOURCE));
        }
    }
    if let Some(entry) = cluster.get_chain(0).listing.borrow().clone() {
        registry.apply_entry(entry).unwrap();
    }

    let epochs = cluster.chains.iter().flat_map(|chain| chain.lock_state().history.clone());
    let mut waiting = Vec::new();
    epochs.for_each(|certified| waiting.extend(iterate_deliverable_exits(&certified).copied()));
    let deadline = cluster.simulation.get_elapsed() + SETTLEMENT_TIMEOUT;
    let is_late =
        |cluster: &Cluster| cluster.chains.iter().any(|it| !it.lock_state().late_starts.is_empty());
    while !waiting.is_empty() || has_gateways && is_late(&cluster) {
        assert!(cluster.simulation.get_elapsed() < deadline, "seed {seed}: {:?}", waiting.first());
        cluster.run_for_ms(1_000);
        waiting.retain(|exit| {
            let state = cluster.get_chain(exit.destination.0).lock_state();
            (state.accepts_exit(exit, &registry) || state.may_return_exit(exit))
                && !state.credits.contains_key(&(exit.source, exit.position))
        });
    }
}

pub fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("DELIVERY_SEED_COUNT").map_or(default_count, |it| it.parse().unwrap())
}

/// The remainder of a seed by 3 selects the gateways.
fn run_seeds(first: u64) {
    (first..get_seed_count(SEED_COUNT)).step_by(3).for_each(run_seed);
}

#[test]
fn every_allowed_exit_is_credited_without_a_gateway() {
    run_seeds(0);
}

#[test]
fn every_allowed_exit_is_credited_and_acknowledged_beside_a_lossy_gateway() {
    run_seeds(1);
}

#[test]
fn every_allowed_exit_is_credited_and_acknowledged() {
    run_seeds(2);
}
