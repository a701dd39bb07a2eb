//! State that the concurrent loops of one task modify and wait on.

use tokio::sync::watch;

pub(crate) struct SharedState<T>(watch::Sender<T>);

impl<T> SharedState<T> {
    pub fn new(state: T) -> Self {
        Self(watch::Sender::new(state))
    }

    pub fn read<R>(&self, read: impl FnOnce(&T) -> R) -> R {
        read(&self.0.borrow())
    }

    pub fn modify<R>(&self, modify: impl FnOnce(&mut T) -> R) -> R {
        let mut result = None;
        self.0.send_modify(|state| result = Some(modify(state)));
        result.expect("send_modify calls its closure")
    }

    /// Evaluates `condition` now and after each modification, so it must be cheap.
    pub async fn wait_until(&self, condition: impl FnMut(&T) -> bool) {
        self.0.subscribe().wait_for(condition).await.expect("self holds the sender");
    }
}
