//! One client takes all that it can of a chain, while another's transfers settle.

use std::time::Duration;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainService, ClientId, ClientRequest, ReadTransfers,
};
use buttonwood_protocol::{GroupId, Height, NodeId, TransferKind};
use buttonwood_simulation::{Cluster, Configuration};
use buttonwood_transport::RpcClient;
use futures::future::join_all;

use crate::rotation::create_bundle;
use crate::support::*;

/// In simulated time.
const MAX_CLAIM_TIME: Duration = SECOND;
const FLOOD_CALL_COUNT: usize = 70_000;

/// Both clients call from one node, as the clients of a gateway do.
#[test]
fn a_client_is_charged_before_its_calls_wait_and_delays_no_other() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let bundles = [(); 3].map(|()| create_bundle(&mut cluster));
    let sequencer = cluster.wait_for_leader(GroupId::Chain(DESTINATION));
    let flood = cluster.spawn_task(NodeId::Operator, move |client| async move {
        let sequencer = RpcClient::<ChainService>::new(&client.endpoint, sequencer);
        let call = ReadTransfers { kind: TransferKind::Exits, from_height: Height(1 << 40) };
        let request = ClientRequest { client: ClientId(1_000), request: call.into() };
        let calls = (0..FLOOD_CALL_COUNT).map(|_| sequencer.call(&request, CALL_TIMEOUT));
        let mut replies = join_all(calls).await.into_iter().flatten();
        replies.any(|reply| reply.is_err_and(|error| error.code == ErrorCode::Overloaded))
    });
    cluster.simulation.run_for(2 * SECOND);
    for bundle in bundles {
        let started_at = cluster.simulation.get_elapsed();
        let receipts = cluster
            .run_as_operator("claiming", |client| async move { client.submit_claim(bundle).await });
        let claim_time = cluster.simulation.get_elapsed() - started_at;
        assert!(receipts.len() == 1 && claim_time < MAX_CLAIM_TIME, "it took {claim_time:?}");
    }
    assert!(cluster.wait_for_task("ending the flood", flood), "no call was refused");
}
