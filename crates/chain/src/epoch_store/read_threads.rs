//! [`ReadThreads`]: polls a batch of reads on blocking threads, so that its calls take no time from Raft
//! and the sequencer. Their thread only hands the batch over each time that it has been woken.
//!
//! See `journal/chain/reads-of-a-busy-chain.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use buttonwood_runtime::Host;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{Notify, Semaphore};

/// With the lanes' batches, these leave the sequencer's ordered stages their threads.
const MAX_CONCURRENT_POLLS: usize = 2;

thread_local! {
    static IS_POLLING_READS: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether the caller runs within [`ReadThreads::run_reads`].
pub fn is_on_read_thread() -> bool {
    IS_POLLING_READS.get()
}

pub struct ReadThreads(Arc<Semaphore>);

struct WakeSignal(Notify);

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl ReadThreads {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_CONCURRENT_POLLS)))
    }

    /// If this is cancelled, a poll of `reads` that has been handed over still runs to its end.
    pub async fn run_reads<T: Send + 'static>(
        &self,
        host: &Host,
        mut reads: BoxFuture<'static, T>,
    ) -> T {
        let signal = Arc::new(WakeSignal(Notify::new()));
        loop {
            let permit = self.0.clone().acquire_owned().await.expect("it is never closed");
            let waker = Waker::from(signal.clone());
            let poll = host.run_blocking(move || {
                IS_POLLING_READS.set(true);
                let poll = tokio::task::unconstrained(&mut reads)
                    .poll_unpin(&mut Context::from_waker(&waker));
                IS_POLLING_READS.set(false);
                drop(permit);
                match poll {
                    Poll::Ready(output) => Ok(output),
                    Poll::Pending => Err(reads),
                }
            });
            match poll.await {
                Ok(output) => return output,
                Err(pending) => reads = pending,
            }
            signal.0.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn reads_run_on_other_threads_and_get_each_wake_up() {
        let (threads, host, own_thread) =
            (ReadThreads::new(), Host::real(), thread::current().id());
        let run_batch = |index: u64| {
            let reads = async move {
                for _ in 0..20 {
                    assert!(is_on_read_thread() && thread::current().id() != own_thread);
                    // The first wakes the batch during its poll, and the second afterwards.
                    tokio::task::yield_now().await;
                    tokio::time::sleep(Duration::from_micros(index)).await;
                }
                index
            };
            threads.run_reads(&host, reads.boxed())
        };
        assert_eq!(futures::future::join_all((0..8).map(run_batch)).await, Vec::from_iter(0..8));
        assert!(!is_on_read_thread());
    }
}
