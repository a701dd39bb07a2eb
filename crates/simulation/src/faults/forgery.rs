//! A stolen aggregator key forges a claim, and is rotated before the claim can be certified.

use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainService, ClientId, ClientRequest, SubmitClaim,
};
use buttonwood_messages::recovery::Halt;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Address, ClaimBundle, GroupId, KeyHolder, NetworkId, NodeId, SecretKey, hash_checkpoint_leaf,
};
use buttonwood_transport::GroupClient;

use super::FaultInjector;

/// No wallet of the workload, so that no operation spends the forged credit.
const THIEF: Address = Address([0xee; 20]);
/// Beyond the exits of a run, so that no client reads the status of the forged position.
const POSITION_OFFSET: u64 = 1 << 20;
const ROTATION_TIMEOUT_SECONDS: u32 = 120;

/// Puts the only exit of `bundle`, as it is now, under a checkpoint that `key` signs.
pub fn forge_checkpoint(bundle: &mut ClaimBundle, network: NetworkId, key: &SecretKey) {
    let exit = bundle.exits[0].to_exit(bundle.source.chain, bundle.destination);
    bundle.source.epoch_exit_root = exit.compute_leaf_hash();
    (bundle.source.first_position, bundle.source.exit_count) = (exit.position, 1);
    bundle.exit_proof.clear();
    let mut checkpoint = *bundle.inclusion.get_checkpoint();
    checkpoint.headers_root = hash_checkpoint_leaf(&bundle.source.compute_header_hash(), false);
    checkpoint.header_count = 1;
    (bundle.inclusion.leaf_index, bundle.inclusion.proof) = (0, Vec::new());
    bundle.inclusion.checkpoint = checkpoint.sign(network, key);
}

impl FaultInjector<'_> {
    /// No other fault starts until the rotation has succeeded: a replacement would not be cut off.
    pub(super) fn forge_claim(&mut self) {
        let latest_bundle = self
            .cluster
            .history
            .lock()
            .calls
            .iter()
            .rev()
            .find_map(|call| call.list_operation_receipts().first()?.build_claim_bundle(0));
        let Some(mut bundle) = latest_bundle else { return };
        let groups = [GroupId::Chain(bundle.destination), GroupId::Aggregator];
        if self.operator.is_busy() || !groups.iter().all(|group| self.is_intact(*group)) {
            return;
        }
        let exit = &mut bundle.exits[0];
        exit.position.0 += POSITION_OFFSET;
        (exit.range_start, exit.payment.recipient) = (exit.position, THIEF);
        let key = self.operator.aggregator_key.clone().unwrap_or(derive_key("aggregator", 0));
        forge_checkpoint(&mut bundle, self.cluster.network.id, &key);
        let halt = Halt::UnknownCheckpoint { sequence: bundle.inclusion.get_checkpoint().sequence };
        self.cluster.observations.lock().expected_halt = Some(halt);

        let [replicas, aggregator] = groups.map(|group| {
            let machines = self.cluster.programs.keys().copied();
            Vec::from_iter(machines.filter(|machine| {
                self.cluster.get_record(*machine).record.node.get_group() == Some(group)
            }))
        });
        let partition = self.block_links(vec![(replicas, aggregator)]);
        // The checks do not judge this call, so it is not recorded.
        self.cluster.spawn_task(NodeId::Operator, move |client| async move {
            let request =
                ClientRequest { client: ClientId(0), request: SubmitClaim { bundle }.into() };
            _ = GroupClient::<ChainService>::new(&client.endpoint, groups[0])
                .call(&request, CALL_TIMEOUT)
                .await;
        });
        // A finalization of an upgrade would wait for the end of the partition.
        self.operator.runs_only_rotations = true;
        self.run_up_to(1_000);
        self.start_rotation(KeyHolder::Aggregator);
        let has_rotated = (0..ROTATION_TIMEOUT_SECONDS).any(|_| {
            self.run_until(1_000, |_| false);
            !self.operator.is_running_command()
        });
        self.operator.runs_only_rotations = false;
        assert!(
            has_rotated,
            "liveness: the stolen key was not rotated in {ROTATION_TIMEOUT_SECONDS} s"
        );
        self.cluster.observations.lock().expected_halt = None;
        self.unblock_links(partition);
    }
}
