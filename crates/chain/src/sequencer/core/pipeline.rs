//! The bounded queue of epochs from sealed to certified, with the replies that wait for them.

use std::collections::VecDeque;

use buttonwood_messages::aggregator::QuotaLevel;
use buttonwood_protocol::limits::{MAX_TIMELY_LAG_MS, MAX_UNSTORED_EPOCHS};
use buttonwood_protocol::{Certificate, CheckpointInclusion, Height};
use tokio::time::Instant;

use crate::certification::Certification;
use crate::sequencer::execution::{QuotaUse, SealedDraft};
use crate::sequencer::job::PendingReply;
use crate::sequencer::proposal::Proposal;
use crate::state::SequencerRun;

/// One being encoded, two being replicated and one being applied.
pub const MAX_UNCOMMITTED_EPOCHS: usize = 4;
/// The limit for a full draft, which cannot grow while it waits. At 350,000 exits a second, this
/// many cover a commit of 270 ms.
pub const MAX_UNCOMMITTED_FULL_EPOCHS: usize = 8;
/// It counts the uncommitted ones too. Each entry stores every known certificate, so this also
/// bounds a header's `height - stored_height`.
pub const MAX_UNCERTIFIED_EPOCHS: usize = 16;
const _: () = assert!(MAX_UNCERTIFIED_EPOCHS as u64 <= MAX_UNSTORED_EPOCHS);

#[derive(Clone, Copy)]
pub struct PipelineDepth {
    pub uncommitted_count: usize,
    pub uncertified_count: usize,
}

#[derive(Default)]
pub struct PendingEpoch {
    /// `None` for an epoch of an earlier sequencer.
    pub sealed_at: Option<Instant>,
    pub byte_count: usize,
    pub replies: Vec<PendingReply>,
    exit_count: u64,
}

/// stored <= certified <= committed <= sealed height, and the draft's is one more. The stored height
/// is the one that the last sealed epoch names.
pub struct Pipeline {
    run: SequencerRun,
    /// Of the epochs above the stored height, up to `certified_height`.
    unstored_inclusions: Vec<CheckpointInclusion>,
    certified_height: Height,
    certified_timestamp_ms: u64,
    /// [`MAX_TIMELY_LAG_MS`] after the timestamp of the latest timely header, or 0 if none is known.
    max_withdrawal_timestamp_ms: u64,
    /// As of `certified_height`.
    quota: QuotaLevel,
    /// Those above `certified_height`. The first `committed_count` are committed.
    epochs: VecDeque<PendingEpoch>,
    committed_count: usize,
    draft_replies: Vec<PendingReply>,
}

/// No later withdrawal with up to the returned timestamp can shorten the lag of another by more than
/// [`MAX_TIMELY_LAG_MS`]. Returns 0 unless the certified header was timely.
fn compute_max_withdrawal_timestamp_ms(certificate: &Certificate) -> u64 {
    let limit_ms = certificate.header.timestamp_ms.saturating_add(MAX_TIMELY_LAG_MS);
    if certificate.inclusion.get_checkpoint().time_ms <= limit_ms { limit_ms } else { 0 }
}

impl Pipeline {
    pub fn new(run: SequencerRun, certification: &Certification) -> Self {
        let header = certification.get_certified_header();
        let inherited = certification.list_uncertified_after(header.height);
        let epochs = VecDeque::from_iter(inherited.map(|epoch| PendingEpoch {
            exit_count: (epoch.executed.exits.len() - epoch.executed.returns.len()) as u64,
            ..PendingEpoch::default()
        }));
        Self {
            run,
            unstored_inclusions: certification.list_unstored_inclusions(),
            certified_height: header.height,
            certified_timestamp_ms: header.timestamp_ms,
            max_withdrawal_timestamp_ms: (certification.get_certificate(header.height))
                .map_or(0, |certificate| compute_max_withdrawal_timestamp_ms(certificate)),
            quota: certification.quota,
            committed_count: epochs.len(),
            epochs,
            draft_replies: Vec::new(),
        }
    }

    pub fn get_depth(&self) -> PipelineDepth {
        let uncertified_count = self.epochs.len();
        PipelineDepth {
            uncommitted_count: uncertified_count - self.committed_count,
            uncertified_count,
        }
    }

    /// Of the uncertified epochs that this sequencer has sealed.
    pub fn get_byte_count(&self) -> usize {
        self.epochs.iter().map(|epoch| epoch.byte_count).sum()
    }

    pub fn has_room(&self, is_draft_full: bool) -> bool {
        let PipelineDepth { uncommitted_count, uncertified_count } = self.get_depth();
        let limit =
            if is_draft_full { MAX_UNCOMMITTED_FULL_EPOCHS } else { MAX_UNCOMMITTED_EPOCHS };
        uncommitted_count < limit && uncertified_count < MAX_UNCERTIFIED_EPOCHS
    }

    pub fn get_certified_timestamp_ms(&self) -> u64 {
        self.certified_timestamp_ms
    }

    pub fn get_max_withdrawal_timestamp_ms(&self) -> u64 {
        self.max_withdrawal_timestamp_ms
    }

    pub fn get_quota_use(&self) -> QuotaUse {
        let uncertified_exits = self.epochs.iter().map(|epoch| epoch.exit_count).sum();
        QuotaUse { level: self.quota, uncertified_exits }
    }

    /// Keeps `reply` for the epoch at `height`, or returns it if that is committed. Its call then
    /// waits for the certificate itself, so that repeats cannot accumulate here while the hub is down.
    pub fn hold_reply(&mut self, height: Height, reply: PendingReply) -> Option<PendingReply> {
        let count = height.0.saturating_sub(self.certified_height.0) as usize;
        if count <= self.committed_count {
            return Some(reply);
        }
        let epoch = self.epochs.get_mut(count - 1);
        epoch.map_or(&mut self.draft_replies, |epoch| &mut epoch.replies).push(reply);
        None
    }

    pub fn add_epoch(&mut self, draft: SealedDraft, skips_block: bool, now: Instant) -> Proposal {
        self.epochs.push_back(PendingEpoch {
            sealed_at: Some(now),
            byte_count: draft.content.byte_count,
            replies: std::mem::take(&mut self.draft_replies),
            exit_count: draft.content.exit_count,
        });
        let inclusions = std::mem::take(&mut self.unstored_inclusions);
        Proposal {
            run: self.run,
            stored_height: self.certified_height,
            inclusions,
            draft,
            skips_block,
        }
    }

    /// Returns the epoch's replies to relayers, which return credit to their sources.
    pub fn record_commit(&mut self) -> Vec<PendingReply> {
        let replies = &mut self.epochs[self.committed_count].replies;
        self.committed_count += 1;
        replies.extract_if(.., |reply| reply.is_for_relayer()).collect()
    }

    /// Removes the oldest epoch, which `certificate` is for.
    pub fn record_certificate(
        &mut self,
        certificate: &Certificate,
        quota: QuotaLevel,
    ) -> PendingEpoch {
        let header = &certificate.header;
        assert_eq!(header.height, self.certified_height.next(), "certificates arrive in order");
        (self.certified_height, self.certified_timestamp_ms) = (header.height, header.timestamp_ms);
        self.unstored_inclusions.push(certificate.inclusion.clone());
        self.max_withdrawal_timestamp_ms =
            self.max_withdrawal_timestamp_ms.max(compute_max_withdrawal_timestamp_ms(certificate));
        self.quota = quota;
        self.committed_count -= 1;
        self.epochs.pop_front().expect("only committed epochs are certified")
    }
}
