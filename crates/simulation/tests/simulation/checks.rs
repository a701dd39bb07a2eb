//! Each check fails on an outcome that was altered to break its invariant.

use std::sync::Arc;

use buttonwood_messages::chain::{
    ChainReply, ChainRequest, GetClaim, GetOperation, OperationStatus,
};
use buttonwood_messages::statement::{GetStatement, StatementProgress};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Amount, CertifiedEpoch, ClaimReturn, Height, NodeId, OutflowLimit, PaymentTerms, RecordGuard,
    RecordKey, RecordRunId, RegistryChange, RegistryEntry, RegistryUpdate, RegistryVersion,
    ReturnReason, SignedOperation,
};
use buttonwood_simulation::checks::{list_invariants, list_violations};
use buttonwood_simulation::{
    Call, CallStart, CheckpointRead, Cluster, Configuration, Outcome, Workload,
};

use crate::support::*;

const HOUR_MS: u64 = 3_600_000;

fn append_call(outcome: &mut Outcome, template: &Call, request: ChainRequest, reply: ChainReply) {
    let start = CallStart { call_count: outcome.calls.len(), ..template.start };
    outcome.calls.push(Call { start, request, result: Ok(reply), ..template.clone() });
}

fn find_epoch(outcome: &mut Outcome, is_match: fn(&CertifiedEpoch) -> bool) -> &mut CertifiedEpoch {
    outcome.epochs.iter_mut().flatten().find(|epoch| is_match(epoch)).unwrap()
}

fn find_acknowledged_operation(outcome: &Outcome) -> (Call, SignedOperation) {
    let find_operation = |call: &Call| {
        let (signed, _) = call.list_operation_results().into_iter().find(|(signed, result)| {
            result.is_ok() && signed.operation.valid_until_ms < u64::MAX
        })?;
        Some((call.clone(), signed.clone()))
    };
    outcome.calls.iter().find_map(find_operation).unwrap()
}

fn get_last_balances(outcome: &mut Outcome) -> &mut buttonwood_messages::chain::Balances {
    let mut replies = outcome.calls.iter_mut().rev().flat_map(|call| &mut call.result);
    let balances = replies.find_map(|reply| match reply {
        ChainReply::GetBalances(balances) => Some(balances),
        _ => None,
    });
    balances.unwrap()
}

fn break_invariant(invariant: &str, outcome: &mut Outcome) {
    let (call, signed) = find_acknowledged_operation(outcome);
    let refuse = |code| ChainReply::SubmitOperations(vec![Err(ApiError::new(code, "altered"))]);
    let resubmission =
        buttonwood_messages::chain::SubmitOperations { operations: vec![signed.clone()] };
    match invariant {
        "limits and authorities bind" => {
            let version = RegistryVersion(outcome.registry_entries.len() as u32 + 1);
            let epoch = find_epoch(outcome, |epoch| {
                epoch.certificate.header.exit_count > 0 && epoch.certificate.header.claim_count == 0
            });
            epoch.certificate.header.registry_version = version;
            let change = RegistryChange::SetOutflowLimit {
                chain: epoch.certificate.header.chain,
                token: epoch.record.witness.input.withdrawals[0].payment.token,
                limit: Some(OutflowLimit {
                    capacity: Amount::ZERO,
                    refill_per_second: Amount::ZERO,
                }),
            };
            let key = buttonwood_protocol::testing::derive_key("operator", 0);
            let update =
                RegistryUpdate::sign(version, change, outcome.genesis.compute_network_id(), &key);
            outcome.registry_entries.push(RegistryEntry { update, retirement: None });
        }
        "records and guards match the model" => {
            let epoch = find_epoch(outcome, |epoch| !epoch.record.operations.is_empty());
            let guard = RecordGuard { key: RecordKey([9; 16]), run_id: RecordRunId([9; 16]) };
            epoch.record.operations[0].operation.guard = Some(guard.into());
        }
        "one leader a term" => {
            let (NodeId::Replica { group, index }, incarnation, term) = outcome.elections[0] else {
                unreachable!("only replicas lead");
            };
            outcome.elections.push((
                NodeId::Replica { group, index: index ^ 1 },
                incarnation,
                term,
            ));
        }
        "no chain halts" => outcome.halts.push("altered".to_owned()),
        "one header a height" => {
            let mut certificate = call.list_certificates()[0].clone();
            certificate.header.timestamp_ms += 1;
            let reply = ChainReply::GetCertificate(Arc::new(certificate));
            append_call(outcome, &call, call.request.clone(), reply);
        }
        "one checkpoint a sequence" => {
            let mut checkpoint = *call.list_certificates()[0].inclusion.get_checkpoint();
            checkpoint.header_count += 1;
            outcome
                .checkpoints
                .push(CheckpointRead { checkpoint, ..outcome.checkpoints[0].clone() });
        }
        "checkpoints in order" => outcome.checkpoints[0].start.call_count = outcome.calls.len(),
        "heights in order" => get_last_balances(outcome).height = Height(1),
        "never over quota" => outcome.epochs[0][0].certificate.inclusion.is_over_quota = true,
        "one credit a position" => {
            let epoch = find_epoch(outcome, |epoch| epoch.certificate.header.claim_count > 0);
            epoch.record.witness.input.claims.extend_from_within(..1);
        }
        "each exit is credited, returned or refunded at most once" => {
            let epoch = find_epoch(outcome, |epoch| epoch.certificate.header.claim_count > 0);
            let input = &mut epoch.record.witness.input;
            let claim_index = epoch.certificate.header.claim_count;
            input.claims.extend_from_within(..1);
            input.extension.returns =
                vec![ClaimReturn { claim_index, reason: ReturnReason::Expired }];
        }
        "returns and credits follow the wallet rules" => {
            let epoch = find_epoch(outcome, |epoch| epoch.certificate.header.claim_count > 0);
            let input = &mut epoch.record.witness.input;
            input.claims[0].sources[0].exits[0].payment.terms = PaymentTerms::Returnable;
            let reason = ReturnReason::BlockedRecipient;
            input.extension.returns = vec![ClaimReturn { claim_index: 0, reason }];
        }
        "acknowledged claims stay claimed" => {
            let find_claim =
                |call: &Call| Some((call.clone(), call.list_claim_receipts().first()?.exit));
            let (call, exit) = outcome.calls.iter().find_map(find_claim).unwrap();
            let request = GetClaim { source: exit.source, position: exit.position };
            append_call(outcome, &call, request.into(), ChainReply::GetClaim(None));
        }
        "operation statuses move forward" | "expired is final" => {
            let request = GetOperation {
                sender: signed.compute_sender(),
                transfer_id: signed.operation.transfer_id,
            };
            let status = OperationStatus::Unknown { certified_timestamp_ms: u64::MAX };
            append_call(outcome, &call, request.into(), ChainReply::GetOperation(status));
        }
        "final errors are final" => {
            append_call(outcome, &call, resubmission.into(), refuse(ErrorCode::InsufficientBalance))
        }
        "checkpoint time follows the true time" => {
            outcome.checkpoints[0].start.elapsed_ms += HOUR_MS
        }
        "nothing executes long after its expiry" => {
            outcome.calls.iter_mut().for_each(|call| call.start.elapsed_ms += HOUR_MS);
        }
        "final errors are justified" => {
            append_call(outcome, &call, resubmission.into(), refuse(ErrorCode::TransferIdConflict));
        }
        "receipts and proofs verify" => {
            let mut receipt = call.list_operation_receipts()[0].clone();
            Arc::make_mut(&mut receipt.certificate).inclusion.leaf_index += 1;
            append_call(
                outcome,
                &call,
                resubmission.into(),
                ChainReply::SubmitOperations(vec![Ok(receipt)]),
            );
        }
        "balances match the model" => get_last_balances(outcome).wallets.swap(0, 1),
        "a credit is never booked before its debit" => {
            let epoch = find_epoch(outcome, |epoch| epoch.certificate.header.claim_count > 0);
            epoch.certificate.inclusion.checkpoint.checkpoint.time_ms -= HOUR_MS;
        }
        "statements match the model" => {
            let scope = Default::default();
            let request = GetStatement { scope, from_ms: 0, to_ms: Some(0), progress: None };
            // It lacks the balances of the genesis.
            let (statement, period_entries, unreverted_entries) = Default::default();
            let reply = StatementProgress { statement, period_entries, unreverted_entries };
            append_call(outcome, &call, request.into(), ChainReply::GetStatement(reply));
        }
        "supply is conserved" => get_last_balances(outcome).wallets[0][0].1.0 += 1,
        "every chain passes the audit" => {
            let epoch = find_epoch(outcome, |epoch| !epoch.record.operations.is_empty());
            epoch.record.operations[0].operation.valid_until_ms -= 1;
        }
        _ => panic!("no alteration breaks {invariant:?}"),
    }
}

#[test]
fn every_check_catches_a_violation_of_its_invariant() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let workload = Workload::start(&cluster);
    cluster.simulation.run_for(4 * SECOND);
    workload.finish(&mut cluster);
    let outcome =
        Outcome { clock_faults: Some(Default::default()), ..settle_and_check(&mut cluster) };
    assert!(list_violations(&outcome).is_empty());
    for invariant in list_invariants() {
        let mut altered = outcome.clone();
        break_invariant(invariant, &mut altered);
        let violations = list_violations(&altered);
        let is_caught = violations.iter().any(|violation| violation.invariant == invariant);
        assert!(is_caught, "{invariant:?} is not among {violations:#?}");
    }
}
