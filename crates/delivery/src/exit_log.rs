//! [`ExitLog`]: the part of a source's epoch that delivery needs.

use std::sync::Arc;

use buttonwood_merkle::log::MerkleLog;
use buttonwood_protocol::{ClaimedExit, ExecutedEpoch, Exit, Hash, hash_exits};

/// All exits of one epoch, with the Merkle log that proves them. Clones share their memory.
#[derive(Clone, Debug)]
pub struct ExitLog(Contents);

#[derive(Clone, Debug)]
enum Contents {
    Executed(Arc<ExecutedEpoch>),
    Rebuilt(Arc<(Vec<Exit>, MerkleLog)>),
}

impl ExitLog {
    pub fn from_executed(epoch: Arc<ExecutedEpoch>) -> Self {
        Self(Contents::Executed(epoch))
    }

    /// Hashes `exits`, which are all those of an epoch, in order of position.
    pub fn from_exits(exits: Vec<Exit>) -> Self {
        let log = MerkleLog::new(hash_exits(&exits));
        Self(Contents::Rebuilt(Arc::new((exits, log))))
    }

    /// Returns a clone that keeps at most as many credits in memory as exits.
    pub fn detach_credits(&self) -> Self {
        match &self.0 {
            Contents::Executed(epoch) if epoch.credits.len() > epoch.exits.len() => {
                Self(Contents::Rebuilt(Arc::new((epoch.exits.clone(), epoch.exit_log.clone()))))
            }
            _ => self.clone(),
        }
    }

    pub fn get_exits(&self) -> &[Exit] {
        self.get_parts().0
    }

    /// Returns the multiproof of `selected`, which are one or more of the exits, in order.
    pub fn prove_exits(&self, selected: &[ClaimedExit]) -> Vec<Hash> {
        let (exits, log) = self.get_parts();
        let indexes = selected.iter().map(|exit| exit.position.0 - exits[0].position.0);
        log.prove(&Vec::from_iter(indexes)).expect("the selected exits are in the epoch")
    }

    fn get_parts(&self) -> (&[Exit], &MerkleLog) {
        match &self.0 {
            Contents::Executed(epoch) => (&epoch.exits, &epoch.exit_log),
            Contents::Rebuilt(parts) => (&parts.0, &parts.1),
        }
    }
}
