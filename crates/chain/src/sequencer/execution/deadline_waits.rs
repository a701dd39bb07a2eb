//! The deliveries with an exit whose deadline may have passed. They wait until the time shows whether it has.

use std::collections::VecDeque;

use buttonwood_delivery::{DeliveryOutcome, compute_bundle_credit};
use buttonwood_protocol::VerifiedClaims;

use crate::sequencer::confirmed_time::AdmissionTime;
use crate::sequencer::job::{ClaimJob, ClaimOrigin};

/// One execution task retries about this much credit, so that other jobs keep most of its draft.
const MAX_RETRIED_CREDIT: u64 = 4_096;

/// The sources' credit windows bound it.
#[derive(Default)]
pub struct DeadlineWaits {
    jobs: VecDeque<ClaimJob<VerifiedClaims>>,
    /// The first jobs, which were last tried at another `time`.
    due_count: usize,
    /// The confirmed time, whether that is recent, and the draft's timestamp.
    time: (u64, bool, u64),
}

impl DeadlineWaits {
    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    /// The draft has claimed `claimed_count` other exits of `job`, which its report will include.
    pub fn add_job(&mut self, mut job: ClaimJob<VerifiedClaims>, claimed_count: usize) {
        job.origin = match job.origin {
            ClaimOrigin::Relayer { report } if claimed_count > 0 => ClaimOrigin::Relayer {
                report: Box::new(move |mut outcome| {
                    if let DeliveryOutcome::Committed { credited_count, .. } = &mut outcome {
                        *credited_count += claimed_count;
                    }
                    report(outcome);
                }),
            },
            origin => origin,
        };
        self.jobs.push_back(job);
    }

    pub fn record_time(&mut self, time: AdmissionTime, draft_timestamp_ms: u64) {
        let time = (time.confirmed_ms, time.is_recent(), draft_timestamp_ms);
        if std::mem::replace(&mut self.time, time) != time {
            self.due_count = self.jobs.len();
        }
    }

    pub fn take_due_jobs(&mut self) -> Vec<ClaimJob<VerifiedClaims>> {
        let (mut jobs, mut credit) = (Vec::new(), 0);
        while let Some(job) =
            self.jobs.pop_front_if(|_| self.due_count > 0 && credit < MAX_RETRIED_CREDIT)
        {
            self.due_count -= 1;
            credit += compute_bundle_credit(job.bundle.exits.len());
            jobs.push(job);
        }
        jobs
    }
}
