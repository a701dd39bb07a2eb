//! [`Watermark`]: how far a replica's log is durable, kept in its supervisor's memory.
//!
//! A disk cannot show that it is not an old copy. Memory that lasts only as long as the supervisor
//! can, so that a crash need not be taken for a rollback.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshDeserialize;
use buttonwood_protocol::{NodeRecord, encode};
use buttonwood_runtime::{File, Host};
use parking_lot::Mutex;

use crate::gate::Report;
use crate::types::LogId;

/// A checksum, a `Report` and zeros.
const RECORD_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = 4;

#[derive(Default)]
struct Progress {
    /// `None` until the replica has caught up.
    synced: Option<Report>,
    /// The last entry that this process has committed as a leader.
    committed_id: Option<LogId>,
    /// The last entry that another leader has announced as committed.
    announced_id: Option<LogId>,
    is_stopped: bool,
}

pub(crate) struct Watermark {
    progress: Mutex<Progress>,
    memory: Arc<dyn File>,
    /// Has hashed the owner, so that another incarnation's record is invalid.
    hasher: crc32fast::Hasher,
    /// Is hashed too, because terms and log ids of different histories cannot be compared.
    history_id: AtomicU64,
}

impl Watermark {
    /// Returns `None` for a process without a supervisor.
    pub fn open(host: &Host, owner: &NodeRecord, history_id: u64) -> Option<Arc<Self>> {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&encode(&(owner.node, owner.incarnation, owner.credential)));
        let memory = host.get_supervisor_memory()?.clone();
        Some(Arc::new(Self {
            progress: Mutex::default(),
            memory,
            hasher,
            history_id: history_id.into(),
        }))
    }

    /// Makes later records valid only for a disk of that history.
    pub fn set_history_id(&self, history_id: u64) {
        self.history_id.store(history_id, Ordering::SeqCst);
    }

    pub fn read_report(&self) -> Option<Report> {
        let mut record = [0; RECORD_BYTES];
        self.memory.read_at(0, &mut record).ok()?;
        let (checksum, mut body) = record.split_at(CHECKSUM_BYTES);
        (checksum == self.compute_checksum(body)).then(|| Report::deserialize(&mut body).ok())?
    }

    /// Called before any reply that the sync of `synced` allows.
    pub fn record_sync(&self, synced: Report) {
        let mut progress = self.progress.lock();
        if progress.is_stopped {
            return;
        }
        progress.synced = Some(synced);
        self.write_report(Report {
            last_log_id: synced.last_log_id.max(progress.committed_id),
            ..synced
        });
    }

    /// Called before Raft learns of `committed_id` from a leader, whose own watermark covers it.
    pub fn record_announcement(&self, committed_id: Option<LogId>) {
        let mut progress = self.progress.lock();
        progress.announced_id = progress.announced_id.max(committed_id);
    }

    /// Called before `committed_id` is applied or announced. Two followers can commit an entry that
    /// their leader has not synced, and the gate of one that then loses its disk relies on the leader
    /// to report that entry.
    pub fn record_commit(&self, committed_id: Option<LogId>) {
        let mut progress = self.progress.lock();
        if committed_id > progress.committed_id.max(progress.announced_id) {
            progress.committed_id = committed_id;
            if let Some(synced) = progress.synced.filter(|synced| synced.last_log_id < committed_id)
            {
                self.write_report(Report { last_log_id: committed_id, ..synced });
            }
        }
    }

    /// Panics on a failure, because the replica may not reply beyond the previous record.
    fn write_report(&self, report: Report) {
        let mut record = [0; RECORD_BYTES];
        let (checksum, body) = record.split_at_mut(CHECKSUM_BYTES);
        borsh::to_writer(&mut *body, &report).expect("a report fits in RECORD_BYTES");
        checksum.copy_from_slice(&self.compute_checksum(body));
        self.memory.write_at(0, &record).expect("the supervisor's memory is writable");
    }

    /// Erases the record, and writes no other.
    pub fn stop_recording(&self) {
        *self.progress.lock() = Progress { is_stopped: true, ..Progress::default() };
        self.erase_report();
    }

    pub fn erase_report(&self) {
        self.memory.set_length(0).expect("the supervisor's memory is writable");
    }

    fn compute_checksum(&self, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = self.hasher.clone();
        hasher.update(&self.history_id.load(Ordering::SeqCst).to_le_bytes());
        hasher.update(body);
        hasher.finalize().to_le_bytes()
    }
}
