//! The operator's commands, through the real administration code.

use buttonwood_protocol::{ClaimMode, Quota};
use buttonwood_simulation::{Cluster, Configuration, OperatorCommand};

use crate::support::*;

#[test]
fn a_sequencer_stays_within_a_lowered_quota_before_its_next_certificate() {
    let mut cluster = Cluster::start(Configuration::new(1));
    cluster.simulation.run_for(SECOND / 2);
    let quota = Quota { exits_per_second: 8, burst_seconds: 2 };
    cluster.run_command(OperatorCommand::SetChainQuota { chain: SOURCE, quota });
    let receipts = cluster.run_as_operator("withdrawing", |client| async move {
        let withdrawals = (0..3).map(|_| sign_withdrawal(&client, 10, ClaimMode::Automatic));
        client.submit_operations(withdrawals.collect()).await
    });
    assert_eq!(receipts.len(), 3);
    assert!(receipts.iter().all(|receipt| !receipt.certificate.inclusion.is_over_quota));
}
