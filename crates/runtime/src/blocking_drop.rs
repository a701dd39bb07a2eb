//! [`BlockingDrop`]: keeps a slow destructor off the threads that run async tasks.
//!
//! A replica's only such thread also answers its followers, who replace a leader that is silent for a
//! quarter of a second. See `journal/replication/failure-detection.md`.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use tokio::runtime::Handle;

use crate::Host;

thread_local! {
    static IS_BLOCKING_ALLOWED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, during which a [`BlockingDrop`] drops its value inline.
pub(crate) fn allow_blocking<T>(work: impl FnOnce() -> T) -> T {
    /// The simulation's only thread goes on after a panic of `work`.
    struct ResetGuard;
    impl Drop for ResetGuard {
        fn drop(&mut self) {
            IS_BLOCKING_ALLOWED.set(false);
        }
    }
    IS_BLOCKING_ALLOWED.set(true);
    let _guard = ResetGuard;
    work()
}

/// A value whose destructor frees many allocations or deletes files. If an async task drops it, the
/// destructor runs later on a blocking thread. It belongs inside an `Arc` whose last owner is unknown.
#[derive(Clone)]
pub struct BlockingDrop<T: Send + 'static> {
    value: Option<T>,
    is_cheap: fn(&T) -> bool,
}

impl<T: Send> BlockingDrop<T> {
    pub fn new(value: T) -> Self {
        Self::unless_cheap(value, |_| false)
    }

    /// Drops the value inline if `is_cheap` holds for it by then. The hand-off costs a task and two
    /// wake-ups, and often the start of a thread.
    pub fn unless_cheap(value: T, is_cheap: fn(&T) -> bool) -> Self {
        Self { value: Some(value), is_cheap }
    }
}

impl<T: Send + Default> Default for BlockingDrop<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T: Send> Deref for BlockingDrop<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("only the destructor takes the value")
    }
}

impl<T: Send> DerefMut for BlockingDrop<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.value.as_mut().expect("only the destructor takes the value")
    }
}

impl<T: Send> Drop for BlockingDrop<T> {
    fn drop(&mut self) {
        if !IS_BLOCKING_ALLOWED.get()
            && !(self.is_cheap)(self)
            && let Ok(runtime) = Handle::try_current()
        {
            let value = self.value.take();
            runtime.spawn(async move { Host::real().run_blocking(move || drop(value)).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread::{self, ThreadId};

    use tokio::sync::oneshot;

    use super::*;

    struct ThreadReporter(Option<oneshot::Sender<ThreadId>>);

    impl Drop for ThreadReporter {
        fn drop(&mut self) {
            self.0.take().unwrap().send(thread::current().id()).unwrap();
        }
    }

    fn drop_value() -> oneshot::Receiver<ThreadId> {
        let (sender, receiver) = oneshot::channel();
        drop(BlockingDrop::new(ThreadReporter(Some(sender))));
        receiver
    }

    #[test]
    fn destructor_leaves_only_the_thread_of_an_async_task() {
        assert_eq!(drop_value().try_recv(), Ok(thread::current().id()));
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            assert_ne!(drop_value().await.unwrap(), thread::current().id());
            let drop_inline = || drop_value().try_recv() == Ok(thread::current().id());
            assert!(Host::real().run_blocking(drop_inline).await);
        });
    }

    #[tokio::test]
    async fn a_task_drops_a_cheap_value_inline() {
        for is_cheap in [true, false] {
            let token = std::sync::Arc::new(());
            drop(BlockingDrop::unless_cheap((is_cheap, token.clone()), |value| value.0));
            assert_eq!(std::sync::Arc::strong_count(&token) == 1, is_cheap);
        }
    }
}
