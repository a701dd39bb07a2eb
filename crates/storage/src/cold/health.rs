//! What a replica reports about its object store.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ColdError, ColdPage, ColdTotals};

/// Further damaged objects are left to a later read or probe.
const MAX_DAMAGED_OBJECTS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ColdStatus {
    pub totals: ColdTotals,
    /// Objects of the manifest that were missing or altered when they were last read.
    pub damaged_object_count: u64,
    /// Since the process started.
    pub read_count: u64,
    pub failure_count: u64,
    pub problem: Option<String>,
}

#[derive(Default)]
pub(crate) struct ColdHealth {
    pub totals: ColdTotals,
    /// By the segment's offset, the first page of the read that failed.
    damaged_pages: BTreeMap<u64, (ColdPage, ColdError)>,
    /// The last read, if the store did not answer it.
    unanswered_read: Option<(ColdPage, ColdError)>,
    upload_failure: Option<String>,
    read_count: u64,
    failure_count: u64,
}

impl ColdHealth {
    pub fn record_success(&mut self, pages: &[ColdPage]) {
        self.read_count += 1;
        self.unanswered_read = None;
        self.damaged_pages.retain(|_, (damaged, _)| {
            pages.iter().all(|page| page.get_offsets() != damaged.get_offsets())
        });
    }

    pub fn record_failure(&mut self, page: ColdPage, error: ColdError) {
        self.read_count += 1;
        self.failure_count += 1;
        let offset = page.segment.get_offsets().start;
        if !matches!(error, ColdError::Missing(_) | ColdError::Altered(_)) {
            if self.unanswered_read.is_none() {
                tracing::warn!(%error, "cannot read from the object store");
            }
            self.unanswered_read = Some((page, error));
        } else if self.damaged_pages.len() < MAX_DAMAGED_OBJECTS {
            self.damaged_pages.entry(offset).or_insert_with(|| {
                tracing::error!(%error, "history in the object store is damaged");
                (page, error)
            });
        }
    }

    pub fn record_upload(&mut self, failure: Option<String>) {
        if let Some(cause) = &failure {
            self.failure_count += 1;
            tracing::warn!(cause, "cannot move history to the object store");
        }
        self.upload_failure = failure;
    }

    fn iterate_failed_reads(&self) -> impl Iterator<Item = &(ColdPage, ColdError)> {
        self.damaged_pages.values().chain(&self.unanswered_read)
    }

    pub fn has_unanswered_read(&self) -> bool {
        self.unanswered_read.is_some()
    }

    pub fn list_failed_pages(&self) -> Vec<ColdPage> {
        self.iterate_failed_reads().map(|(page, _)| page.clone()).collect()
    }

    pub fn build_status(&self, is_configured: bool) -> ColdStatus {
        let problem = if !is_configured && self.totals.segment_count > 0 {
            Some(ColdError::NotConfigured.to_string())
        } else {
            let read_failure =
                self.iterate_failed_reads().next().map(|(_, error)| error.to_string());
            let causes = read_failure.into_iter().chain(self.upload_failure.clone());
            causes.reduce(|read_cause, upload_cause| format!("{read_cause}; {upload_cause}"))
        };
        ColdStatus {
            totals: self.totals,
            damaged_object_count: self.damaged_pages.len() as u64,
            read_count: self.read_count,
            failure_count: self.failure_count,
            problem,
        }
    }
}
