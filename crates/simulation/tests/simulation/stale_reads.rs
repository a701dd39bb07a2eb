//! A chain never answers from knowledge of the hub that is older than what the hub has shown.

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::{
    ExitStatus, GetExitStatus, GetOperation, OperationStatus, SubmitClaim,
};
use buttonwood_messages::credit_waits::{WaitForCredits, WaitMode};
use buttonwood_messages::listing::{
    EntryKind, GetPolicyHolds, ListCertificates, ListExitPositions, ListHistory, Order,
};
use buttonwood_protocol::{
    Action, Amount, ClaimMode, Exit, GroupId, Height, NodeId, Output, OutputTerms, RegistryChange,
    RegistryVersion, SignedOperation, TokenId, TokenListing, TokenOperation, TransferId,
};
use buttonwood_simulation::{Cluster, Configuration, Target};
use buttonwood_transport::testing::list_replicas;
use futures::TryFutureExt;

use crate::support::*;

/// Commits a withdrawal on the source while `list_links` blocks the links from its first to its second nodes.
fn commit_while_blocked(
    list_links: fn(&Cluster) -> [Vec<NodeId>; 2],
) -> (Cluster, SignedOperation) {
    let mut cluster = Cluster::start(Configuration::new(1));
    let signed = cluster.run_as_operator("withdrawing", |client| async move {
        client.submit_operations(vec![sign_withdrawal(&client, 1, ClaimMode::Manual)]).await;
        sign_withdrawal(&client, 1, ClaimMode::Manual)
    });
    let [sources, destinations] = list_links(&cluster).map(|nodes| cluster.list_machines(&nodes));
    cluster.simulation.block_links(&sources, &destinations);
    let operations = vec![signed.clone()];
    cluster.spawn_task(NodeId::Operator, |client| async move {
        client.submit_operations(operations).await
    });
    cluster.simulation.run_for(SECOND / 3);
    (cluster, signed)
}

/// Returns, for each kind of read, whether it shows `signed` as certified at `height`.
fn read_certification(
    cluster: &mut Cluster,
    signed: &SignedOperation,
    height: Height,
) -> [Result<bool, ErrorCode>; 5] {
    let (sender, transfer_id) = (signed.compute_sender(), signed.operation.transfer_id);
    cluster.run_as_operator("reading the source", move |client| async move {
        let view = buttonwood_messages::aggregator::GetChain { chain: SOURCE };
        let time_ms = client.call_aggregator(view).await.header.timestamp_ms;
        let (kinds, order) = (EntryKind::ALL.to_vec(), Order::NewestFirst);
        let history = ListHistory {
            wallet: sender,
            kinds,
            order,
            after: None,
            max_count: 1,
            reference: None,
        };
        let certificates = ListCertificates { from_height: None, order, max_count: 1 };
        let recipient = client.get_wallet(1);
        let positions = ListExitPositions { destination: DESTINATION, recipient, after: None };
        let get_status = |transfer_id| {
            client.call_chain(SOURCE, Target::Leader, GetOperation { sender, transfer_id })
        };
        let results = tokio::join!(
            get_status(transfer_id)
                .map_ok(|status| matches!(status, OperationStatus::Certified(_))),
            get_status(TransferId([9; 16])).map_ok(|status| {
                matches!(status, OperationStatus::Unknown { certified_timestamp_ms }
                    if certified_timestamp_ms >= time_ms)
            }),
            client.call_chain(SOURCE, Target::Leader, history).map_ok(|page| page.height >= height),
            client.call_chain(SOURCE, Target::Leader, certificates).map_ok(|page| page.items[0]
                .certificate
                .header
                .height
                >= height),
            client
                .call_chain(SOURCE, Target::Leader, positions)
                .map_ok(|page| page.items.len() == 2),
        );
        <[_; 5]>::from(results).map(|result| result.map_err(|error| error.code))
    })
}

#[test]
fn no_read_shows_an_epoch_as_uncertified_after_the_aggregator_has_shown_it_certified() {
    let (mut cluster, signed) = commit_while_blocked(|cluster| {
        [list_hub_nodes(cluster), list_replicas(GroupId::Chain(SOURCE))]
    });
    let height = read_certified_height(&mut cluster, SOURCE);
    let sequencer = cluster.wait_for_leader(GroupId::Chain(SOURCE));
    assert!(read_status(&mut cluster, sequencer).certified_height < height);
    for result in read_certification(&mut cluster, &signed, height) {
        assert!(result.is_err_and(ErrorCode::is_retriable), "{result:?}");
    }
    cluster.simulation.heal_network();
    cluster.simulation.run_for(5 * SECOND);
    assert_eq!(read_certification(&mut cluster, &signed, height), [Ok(true); 5]);
}

#[test]
fn reads_do_not_wait_for_an_epoch_that_no_checker_has_attested() {
    let (mut cluster, signed) = commit_while_blocked(|cluster| {
        [list_replicas(GroupId::Chain(SOURCE)), cluster.list_checkers()]
    });
    let height = read_certified_height(&mut cluster, SOURCE).next();
    let expected = [false, true, false, false, false].map(Ok);
    assert_eq!(read_certification(&mut cluster, &signed, height), expected);
}

#[test]
fn a_destination_accepts_a_token_as_soon_as_the_registry_lists_it() {
    let mut cluster = Cluster::start(Configuration::new(2));
    for index in 1..=3 {
        let is_accepted = cluster.run_as_operator("listing a token", move |client| async move {
            let (recipient, amount) = (client.get_wallet(0), Amount(5));
            let (token, claim_mode) = (TokenId { issuer: SOURCE, index }, ClaimMode::Manual);
            let operation = TokenOperation::Create { index, amount, cap: amount };
            let output = Output {
                destination: DESTINATION,
                recipient,
                token,
                amount,
                claim_mode,
                reference: None,
                terms: OutputTerms::Final,
            };
            let actions = [
                Action::Issue { recipient, operation },
                Action::Withdraw { outputs: vec![output] },
            ];
            let operations = actions.map(|action| client.sign_action(SOURCE, 0, u64::MAX, action));
            let receipt = client.submit_operations(operations.into()).await.remove(1);
            let (exit, bundle) = (receipt.get_exits()[0], receipt.build_claim_bundle(0).unwrap());
            let change = RegistryChange::ListToken(TokenListing::new_indivisible(token));
            client.update_registry(RegistryVersion(index), change).await;
            match index {
                1 => {
                    client.retry_call(DESTINATION, SubmitClaim { bundle }).await.unwrap()[0].is_ok()
                }
                2 => matches!(
                    client.retry_call(DESTINATION, GetExitStatus { exit }).await,
                    Ok(ExitStatus::Unclaimed { hold: None })
                ),
                _ => {
                    let call = GetPolicyHolds { exits: vec![exit] };
                    client.retry_call(DESTINATION, call).await == Ok(vec![None])
                }
            }
        });
        assert!(is_accepted, "token index {index}");
    }
}

/// Returns whether `exit` has an outcome, by the read that ends a wait for credits.
fn read_credit(cluster: &mut Cluster, target: Target, exit: Exit) -> Result<bool, ErrorCode> {
    cluster.run_as_operator("reading a credit", move |client| async move {
        let call = WaitForCredits { exits: vec![exit], mode: WaitMode::LinearizableRead };
        let outcomes = client.call_chain(DESTINATION, target, call).await;
        outcomes.map(|outcomes| !outcomes.is_empty()).map_err(|error| error.code)
    })
}

#[test]
fn a_wait_does_not_end_without_a_credit_that_the_aggregator_or_a_later_sequencer_has_shown() {
    for is_certificate_late in [true, false] {
        let (cluster, group) =
            (&mut Cluster::start(Configuration::new(3)), GroupId::Chain(DESTINATION));
        let bundle = crate::rotation::create_bundle(cluster);
        let exit = bundle.iterate_exits().next().unwrap();
        let sequencer @ NodeId::Replica { index, .. } = cluster.wait_for_leader(group) else {
            unreachable!("a leader is a replica");
        };
        let (machine, target) = (cluster.get_machine(sequencer), Target::Replica(index));
        assert_eq!(read_credit(cluster, target, exit), Ok(false));
        let replicas = cluster.list_machines(&list_replicas(group));
        if is_certificate_late {
            cluster
                .simulation
                .block_links(&cluster.list_machines(&list_hub_nodes(cluster)), &replicas);
        } else {
            cluster.simulation.set_paused(machine, true);
            cluster.simulation.block_links(&replicas, &[machine]);
        }
        let claim =
            cluster.spawn_task(GATEWAY, |client| async move { client.submit_claim(bundle).await });
        if is_certificate_late {
            cluster.simulation.run_for(SECOND / 3);
            let certified_height = read_status(cluster, sequencer).certified_height;
            assert!(certified_height < read_certified_height(cluster, DESTINATION));
        } else {
            assert_eq!(cluster.wait_for_task("claiming", claim).len(), 1);
            cluster.simulation.resume_from_suspension(machine);
        }
        let result = read_credit(cluster, target, exit);
        assert!(result.is_err_and(ErrorCode::is_retriable), "{result:?}");
        cluster.simulation.heal_network();
        cluster.simulation.run_for(5 * SECOND);
        assert_eq!(read_credit(cluster, Target::Leader, exit), Ok(true));
    }
}
