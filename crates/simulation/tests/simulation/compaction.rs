//! Calls about an epoch get the same answers after it has been compacted.

use buttonwood_messages::chain::{
    ChainRequest, GetClaim, GetClaimProof, GetIncomingExits, GetOperation, ReadEpochs,
    ReadTransfers, SubmitClaim, SubmitOperations,
};
use buttonwood_messages::listing::{EntryKind, ListCertificates, ListHistory, Order, ReadExits};
use buttonwood_messages::statement::{
    EntryRange, GetStatement, ListStatementEntries, StatementScope,
};
use buttonwood_protocol::{
    ClaimMode, Height, OperationReceipt, SignedOperation, TransferKind, encode,
};
use buttonwood_simulation::{Cluster, Configuration};

use crate::support::*;

/// More than the epochs of one block.
const EPOCH_COUNT: u64 = 140;

pub fn read_answers(
    cluster: &mut Cluster,
    signed: SignedOperation,
    receipt: OperationReceipt,
) -> Vec<(String, Vec<u8>)> {
    cluster.run_as_operator("reading about the transfer", move |client| async move {
        let (exit, from_height) = (receipt.get_exits()[0], receipt.certificate.header.height);
        let (sender, position, order) = (exit.payment.sender, exit.position, Order::OldestFirst);
        let mut answers = Vec::new();
        macro_rules! add_answer {
            ($chain:expr, $call:expr $(, $($part:tt)*)?) => {
                let call = $call;
                let description = format!("{:?}", ChainRequest::from(call.clone()));
                let answer = client.retry_call($chain, call).await.unwrap();
                answers.push((description, encode(&answer$($($part)*)?)));
            };
        }
        add_answer!(SOURCE, GetOperation { sender, transfer_id: exit.payment.transfer_id });
        add_answer!(SOURCE, SubmitOperations { operations: vec![signed] });
        let exit_root_height = Some(Height(from_height.0 + 3));
        add_answer!(SOURCE, GetClaimProof { position, max_exit_count: 3, exit_root_height });
        add_answer!(SOURCE, GetIncomingExits { destination: DESTINATION, from: position });
        add_answer!(SOURCE, ReadExits { positions: vec![position] });
        add_answer!(SOURCE, ReadTransfers { kind: TransferKind::Exits, from_height }, [0]);
        add_answer!(DESTINATION, GetClaim { source: SOURCE, position });
        add_answer!(DESTINATION, SubmitClaim { bundle: receipt.build_claim_bundle(0).unwrap() });
        for (chain, wallet) in [(SOURCE, sender), (DESTINATION, exit.payment.recipient)] {
            let kinds = EntryKind::ALL.to_vec();
            add_answer!(chain, ListHistory { wallet, kinds, order, after: None, max_count: 4, reference: None }, .entries);
            add_answer!(chain, ListCertificates { from_height: None, order, max_count: 3 });
            add_answer!(chain, ReadEpochs { from_height: Height(1), max_count: 4 });
        }
        let to_ms = Some(receipt.certificate.inclusion.get_checkpoint().time_ms + 1);
        for wallet in [None, Some(sender)] {
            let scope = StatementScope { wallet, token: None };
            let mut call = GetStatement { scope, from_ms: 0, to_ms, progress: None };
            while call.progress.as_ref().is_none_or(|it| it.unreverted_entries.is_some()) {
                call.progress = Some(client.retry_call(SOURCE, call.clone()).await.unwrap());
            }
            let (progress, mut entries) = (call.progress.unwrap(), Vec::new());
            let mut next = progress.period_entries;
            while let Some(range) = next {
                let call = ListStatementEntries { scope, range, max_count: 1_000 };
                let page = client.retry_call(SOURCE, call).await.unwrap();
                entries.extend(page.items);
                next = page.next.map(|after| EntryRange { after, ..range });
            }
            let debit_count = progress.statement.balances[&exit.payment.token].debit_count;
            assert!(debit_count > 0 && entries.len() as u64 == debit_count);
            answers.push((format!("the statement of {wallet:?}"), encode(&(progress, entries))));
        }
        answers
    })
}

pub fn settle_until_height(cluster: &mut Cluster, height: u64) {
    while [SOURCE, DESTINATION]
        .iter()
        .any(|chain| read_certified_height(cluster, *chain).0 < height)
    {
        cluster.run_as_operator("withdrawing", |client| async move {
            client.submit_operations(vec![sign_withdrawal(&client, 1, ClaimMode::Automatic)]).await
        });
    }
}

#[test]
fn answers_about_a_transfer_survive_compaction_a_power_loss_and_a_snapshot() {
    let mut configuration = Configuration::new(1);
    for replication in configuration.chains.iter_mut().map(|chain| &mut chain.replication) {
        (replication.min_flush_interval_ms, replication.flush_interval_bytes) = (0, 16 << 10);
        replication.retained_log_bytes = 0;
    }
    let mut cluster = Cluster::start(configuration);
    let (signed, receipt) = cluster.run_as_operator("withdrawing", |client| async move {
        let signed = sign_withdrawal(&client, 3, ClaimMode::Automatic);
        (signed.clone(), client.submit_operations(vec![signed]).await.remove(0))
    });
    settle_until_height(&mut cluster, 12);
    let expected = read_answers(&mut cluster, signed.clone(), receipt.clone());

    settle_until_height(&mut cluster, EPOCH_COUNT);
    restart_chains_with_one_empty_disk(&mut cluster);
    for (answer, expected) in read_answers(&mut cluster, signed, receipt).iter().zip(&expected) {
        assert!(answer == expected, "{}", expected.0);
    }
    settle_and_check(&mut cluster);
}
