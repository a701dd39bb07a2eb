//! The replicated state machine, and the type-erased view of it that the rest of the crate uses.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{NetworkId, PublicKey};
use buttonwood_runtime::BoxFuture;
use buttonwood_storage::Store;
use parking_lot::Mutex as BlockingMutex;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::backup::AppliedMark;
use crate::format_version::{ActiveVersion, apply_format_version};
use crate::offload::apply_segment;
use crate::payload::Proposal;
use crate::raft_types::Output;

pub trait StateMachine: Send + Sized + 'static {
    type Output: Send + 'static;

    /// How long the group must go on committing before a flush replaces the state on disk. A recovery can take a surviving disk
    /// back to any later entry, but never before its flush.
    const FLUSH_DELAY: Duration = Duration::ZERO;

    /// Applies the next committed command. It must be deterministic.
    fn apply(&mut self, store: &mut Store, command: &[u8]) -> Self::Output;

    /// Returns whether applying `command` next is short. It then runs on Raft's thread, with the
    /// store's writes deferred, which saves two wake-ups.
    fn can_apply_inline(&self, _command: &[u8]) -> bool {
        false
    }

    /// Returns whether a recovery can no longer be undone once its log holds `command`. One replica
    /// that has it then keeps two disks from before that recovery from running. It is called only until
    /// it has returned true in a history, and again after a change of the aggregator's key.
    fn is_irrevocable(_command: &[u8]) -> bool {
        false
    }

    /// Returns the aggregator's key that an irrevocable `command` installs, which no registry lists before that.
    fn find_next_aggregator_key(_command: &[u8]) -> Option<PublicKey> {
        None
    }

    /// Returns whether the state has seen the aggregator sign with `_key`. No recovery that installed this
    /// key or an earlier one has then discarded it.
    fn has_seen_aggregator_key(
        &self,
        _store: &Store,
        _network: NetworkId,
        _key: PublicKey,
    ) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(false))
    }

    /// Returns whether the state would have seen `_key` after `_command`, if release 0.2.0 or earlier
    /// proposed that.
    fn shows_aggregator_key(_command: &[u8], _network: NetworkId, _key: PublicKey) -> bool {
        false
    }

    /// Tells the archiver how far the applied entries reach.
    fn get_applied_mark(&self) -> Option<AppliedMark> {
        None
    }

    /// Writes to `store` the state that the machine has kept only in memory.
    fn prepare_flush(&mut self, store: &mut Store);

    /// Returns the offset below which the archive may move to the object store. Loading and applying
    /// must never read a record there. It must be deterministic.
    fn find_offload_limit(&self, _store: &Store) -> u64 {
        0
    }

    /// Is called, as part of applying, before the archive below `_end_offset` stops being local.
    fn prepare_offload(&mut self, _store: &mut Store, _end_offset: u64) {}
}

pub struct ReplicatedState<M> {
    pub machine: M,
    pub store: Store,
}

impl<M: StateMachine> ReplicatedState<M> {
    /// Returns the machine's output for a command.
    pub(crate) fn apply_proposal(&mut self, proposal: &Proposal) -> Option<M::Output> {
        let Self { machine, store } = self;
        match proposal {
            Proposal::Command(command) => return Some(machine.apply(store, command)),
            Proposal::ColdSegment(segment) => apply_segment(machine, store, segment),
            Proposal::FormatVersion(version) => apply_format_version(store, *version),
        }
        None
    }
}

pub(crate) type Loader<M> = Arc<dyn Fn(&mut Store) -> M + Send + Sync>;

pub(crate) trait SharedState: Send + Sync {
    fn lock_state(&self) -> BoxFuture<'_, Box<dyn LockedState>>;
    /// Returns a separate state of the same type, loaded from `store`. Blocks.
    fn load_separate_state(&self, store: Store) -> Arc<dyn SharedState>;
    fn is_irrevocable(&self, command: &[u8]) -> bool;
    fn find_next_aggregator_key(&self, command: &[u8]) -> Option<PublicKey>;
    fn shows_aggregator_key(&self, command: &[u8], network: NetworkId, key: PublicKey) -> bool;
    fn get_flush_delay(&self) -> Duration;
    fn get_active_version(&self) -> &Arc<ActiveVersion>;
}

pub(crate) trait LockedState: Send {
    fn get_store(&mut self) -> &mut Store;
    fn apply_proposal(&mut self, proposal: &Proposal) -> Output;
    fn can_apply_inline(&self, command: &[u8]) -> bool;
    fn find_offload_limit(&self) -> u64;
    fn has_seen_aggregator_key(
        &self,
        network: NetworkId,
        key: PublicKey,
    ) -> BoxFuture<'static, bool>;
    fn get_applied_mark(&self) -> Option<AppliedMark>;
    fn prepare_flush(&mut self);
    /// Replaces the store, and the machine with one that is loaded from it.
    fn replace_store(&mut self, store: Store);
}

pub(crate) struct TypedState<M> {
    pub state: Arc<Mutex<ReplicatedState<M>>>,
    pub load: Loader<M>,
    pub active_version: Arc<ActiveVersion>,
}

struct TypedGuard<M> {
    state: OwnedMutexGuard<ReplicatedState<M>>,
    load: Loader<M>,
    active_version: Arc<ActiveVersion>,
}

impl<M: StateMachine> SharedState for TypedState<M> {
    fn lock_state(&self) -> BoxFuture<'_, Box<dyn LockedState>> {
        Box::pin(async {
            let state = self.state.clone().lock_owned().await;
            let (load, active_version) = (self.load.clone(), self.active_version.clone());
            Box::new(TypedGuard { state, load, active_version }) as Box<dyn LockedState>
        })
    }

    fn load_separate_state(&self, mut store: Store) -> Arc<dyn SharedState> {
        let active_version = ActiveVersion::load(self.active_version.directory.clone(), &store);
        let state = ReplicatedState { machine: (self.load)(&mut store), store };
        Arc::new(Self {
            state: Arc::new(Mutex::new(state)),
            load: self.load.clone(),
            active_version,
        })
    }

    fn get_active_version(&self) -> &Arc<ActiveVersion> {
        &self.active_version
    }

    fn is_irrevocable(&self, command: &[u8]) -> bool {
        M::is_irrevocable(command)
    }

    fn find_next_aggregator_key(&self, command: &[u8]) -> Option<PublicKey> {
        M::find_next_aggregator_key(command)
    }

    fn shows_aggregator_key(&self, command: &[u8], network: NetworkId, key: PublicKey) -> bool {
        M::shows_aggregator_key(command, network, key)
    }

    fn get_flush_delay(&self) -> Duration {
        M::FLUSH_DELAY
    }
}

impl<M: StateMachine> LockedState for TypedGuard<M> {
    fn get_store(&mut self) -> &mut Store {
        &mut self.state.store
    }

    fn apply_proposal(&mut self, proposal: &Proposal) -> Output {
        let output = self.state.apply_proposal(proposal);
        if let Proposal::FormatVersion(_) = proposal {
            self.active_version.reload(&self.state.store);
        }
        BlockingMutex::new(match output {
            Some(output) => Box::new(output),
            None => Box::new(()),
        })
    }

    fn get_applied_mark(&self) -> Option<AppliedMark> {
        self.state.machine.get_applied_mark()
    }

    fn has_seen_aggregator_key(
        &self,
        network: NetworkId,
        key: PublicKey,
    ) -> BoxFuture<'static, bool> {
        self.state.machine.has_seen_aggregator_key(&self.state.store, network, key)
    }

    fn find_offload_limit(&self) -> u64 {
        self.state.machine.find_offload_limit(&self.state.store)
    }

    fn can_apply_inline(&self, command: &[u8]) -> bool {
        self.state.machine.can_apply_inline(command)
    }

    fn prepare_flush(&mut self) {
        let ReplicatedState { machine, store } = &mut *self.state;
        machine.prepare_flush(store);
    }

    fn replace_store(&mut self, mut store: Store) {
        self.active_version.reload(&store);
        *self.state = ReplicatedState { machine: (self.load)(&mut store), store };
    }
}
