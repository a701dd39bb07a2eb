//! Nothing forks, and reads never go back in height.

use std::collections::BTreeMap;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::{ChainReply, ChainRequest};
use buttonwood_protocol::{Certificate, ChainId, Checkpoint};

use super::{Model, Verdict, check_calls, ensure};

fn remove_retirement_proof(certificate: &Certificate) -> Certificate {
    let mut certificate = certificate.clone();
    certificate.inclusion.retirement_proof.clear();
    certificate
}

/// Every certificate that a client saw is the one that the chain exports for that height.
pub(super) fn check_headers(model: &Model) -> Verdict {
    check_calls(model, |_, call| {
        for certificate in call.list_certificates() {
            let height = certificate.header.height;
            let exported = model.get_epoch(call.chain, height).map(|epoch| &epoch.certificate);
            ensure!(
                exported.map(remove_retirement_proof) == Some(remove_retirement_proof(certificate)),
                "the certificate at height {height} is not the exported one"
            );
        }
        Ok(())
    })
}

/// The checkpoints that anyone saw form one hash chain, and certify each chain's heights in order.
pub(super) fn check_checkpoints(model: &Model) -> Verdict {
    let outcome = model.outcome;
    let exported = outcome.epochs.iter().flatten().map(|epoch| &epoch.certificate);
    let certificates =
        outcome.calls.iter().flat_map(|call| call.list_certificates()).chain(exported);
    let included = certificates.map(|certificate| *certificate.inclusion.get_checkpoint());
    let mut checkpoints = BTreeMap::<u64, Checkpoint>::new();
    for checkpoint in included.chain(outcome.checkpoints.iter().map(|read| read.checkpoint)) {
        let sequence = checkpoint.sequence;
        let first = *checkpoints.entry(sequence).or_insert(checkpoint);
        ensure!(first == checkpoint, "two checkpoints have sequence {sequence}");
    }
    for (earlier, later) in checkpoints.values().zip(checkpoints.values().skip(1)) {
        let sequence = later.sequence;
        ensure!(earlier.time_ms <= later.time_ms, "time decreases at checkpoint {sequence}");
        ensure!(
            earlier.sequence + 1 < sequence || later.previous_hash == earlier.compute_hash(),
            "checkpoint {sequence} does not extend its predecessor"
        );
    }
    for (chain, epochs) in outcome.epochs.iter().enumerate() {
        let sequences =
            epochs.iter().map(|epoch| epoch.certificate.inclusion.get_checkpoint().sequence);
        ensure!(sequences.is_sorted(), "chain {chain} was not certified in order of height");
    }
    Ok(())
}

/// A read covers every height that any client had seen certified before it began.
pub(super) fn check_read_heights(model: &Model) -> Verdict {
    check_calls(model, |_, call| {
        let acknowledged = model.get_acknowledged_height(call);
        let latest_height = match (&call.request, &call.result) {
            (_, Ok(ChainReply::GetBalances(balances))) => balances.height,
            (_, Ok(ChainReply::ListHistory(page))) => page.height,
            (ChainRequest::GetCertificate(request), result) => match (request.height, result) {
                (None, Ok(ChainReply::GetCertificate(certificate))) => certificate.header.height,
                (Some(height), Err(error)) if error.code == ErrorCode::NotCertified => {
                    ensure!(height > acknowledged, "certified height {height} was denied");
                    return Ok(());
                }
                _ => return Ok(()),
            },
            _ => return Ok(()),
        };
        ensure!(
            latest_height >= acknowledged,
            "height {latest_height} was read after height {acknowledged}"
        );
        Ok(())
    })
}

/// The aggregator reports no checkpoint below one that any client had seen before it was asked.
pub(super) fn check_read_sequences(model: &Model) -> Verdict {
    // By a count of calls: the highest sequence in their certificates.
    let mut seen_sequences = vec![0];
    for call in &model.outcome.calls {
        let certificates = call.list_certificates().into_iter();
        let sequences =
            certificates.map(|certificate| certificate.inclusion.get_checkpoint().sequence);
        seen_sequences.push(sequences.fold(seen_sequences[seen_sequences.len() - 1], u64::max));
    }
    for read in &model.outcome.checkpoints {
        let (sequence, seen) = (read.checkpoint.sequence, seen_sequences[read.start.call_count]);
        ensure!(sequence >= seen, "checkpoint {sequence} was read after checkpoint {seen}");
        for (chain, height) in (0..).map(ChainId).zip(&read.heights) {
            let seen = model.get_height_before(chain, read.start);
            ensure!(*height >= seen, "chain {chain} had height {height} after height {seen}");
        }
    }
    Ok(())
}

/// A sequencer admits no more than its quota, also if that changes before the epoch is certified.
pub(super) fn check_quota(model: &Model) -> Verdict {
    for epoch in model.outcome.epochs.iter().flatten() {
        let (header, inclusion) = (&epoch.certificate.header, &epoch.certificate.inclusion);
        ensure!(!inclusion.is_over_quota, "chain {} at height {}", header.chain, header.height);
    }
    Ok(())
}
