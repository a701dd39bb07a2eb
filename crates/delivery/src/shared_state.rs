//! State that concurrent loops modify and wait on. A modification wakes only the loops that it
//! gives something to do.

use parking_lot::Mutex;
use tokio::sync::oneshot;

type Waiter<T> = (Box<dyn Fn(&T) -> bool + Send>, oneshot::Sender<()>);

pub(crate) struct SharedState<T>(Mutex<(T, Vec<Waiter<T>>)>);

impl<T> SharedState<T> {
    pub fn new(state: T) -> Self {
        Self(Mutex::new((state, Vec::new())))
    }

    pub fn read<R>(&self, read: impl FnOnce(&T) -> R) -> R {
        read(&self.0.lock().0)
    }

    pub fn modify<R>(&self, modify: impl FnOnce(&mut T) -> R) -> R {
        let (state, waiters) = &mut *self.0.lock();
        let result = modify(state);
        // Dropping a sender wakes its waiter.
        waiters.retain(|(condition, sender)| !sender.is_closed() && !condition(state));
        result
    }

    /// Evaluates `condition` now and after each modification, so it must be cheap.
    pub async fn wait_until(&self, condition: impl Fn(&T) -> bool + Send + 'static) {
        let receiver = {
            let (state, waiters) = &mut *self.0.lock();
            if condition(state) {
                return;
            }
            let (sender, receiver) = oneshot::channel();
            waiters.push((Box::new(condition), sender));
            receiver
        };
        let _ = receiver.await;
    }
}
