//! [`ReadQueue`]: runs clients' reads on snapshots, off Raft's thread, and fairly by their cost.
//!
//! Short and long reads have a lane each, so a look-up never waits for the rebuild of an epoch. Long
//! reads for delivery have a third, so that no client delays a destination's catch-up. A
//! lane runs one batch at a time, and the short one several while the host has spare cores. Reads take the
//! state's lock only to capture a snapshot.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use buttonwood_runtime::{FairQueue, FairQueueLimits, Host};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;

/// The most that a read in the short lane costs, and the cost at which a batch is full.
const BATCH_COST: Duration = Duration::from_millis(1);
const MAX_BATCH_COST: Duration = Duration::from_millis(100);
/// A read's cost is its worst case, so a batch of short reads may have this many times more.
const MAX_SPEEDUP: f64 = 8.0;
/// The further batches that the short lane runs at once for a backlog, each on a spare core.
const EXTRA_SHORT_BATCHES: usize = 5;
/// In microseconds.
const LANE_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 5_000_000, total_cost: 10_000_000, quantum: 200 };

/// An IPv6 prefix that the IETF reserves, so no client has it.
const DELIVERY_CLIENT_PREFIX: u64 = 0xfe00 << 48;

/// Returns the client as which the exits of `destination` are read.
pub fn get_delivery_client(destination: ChainId) -> ClientId {
    ClientId(DELIVERY_CLIENT_PREFIX | u64::from(destination.0))
}

/// It gets a snapshot if its `Read` needs one.
type ReadFunction<S> = Box<dyn FnOnce(Option<&Arc<S>>) + Send>;

struct Read<S> {
    cost: Duration,
    needs_snapshot: bool,
    run: ReadFunction<S>,
}

struct Lane<S> {
    reads: Mutex<FairQueue<ClientId, Read<S>>>,
    has_reads: Notify,
    /// Wakes an extra worker.
    has_backlog: Notify,
}

pub struct ReadQueue<S> {
    /// For short reads, clients' long reads and delivery's long reads.
    lanes: [Arc<Lane<S>>; 3],
    _workers: JoinSet<()>,
}

impl<S: Send + Sync + 'static> ReadQueue<S> {
    pub fn start<F: Future<Output = S> + Send + 'static>(
        host: &Host,
        capture_snapshot: impl Fn() -> F + Clone + Send + 'static,
    ) -> Self {
        let mut workers = JoinSet::new();
        let lanes = [EXTRA_SHORT_BATCHES, 0, 0].map(|extra_count| {
            let (has_reads, has_backlog) = Default::default();
            let reads = Mutex::new(FairQueue::new(LANE_LIMITS));
            let lane = Arc::new(Lane { reads, has_reads, has_backlog });
            for index in 0..=extra_count {
                let (host, capture_snapshot) = (host.clone(), capture_snapshot.clone());
                workers.spawn(lane.clone().run_batches(index > 0, host, capture_snapshot));
            }
            lane
        });
        Self { lanes, _workers: workers }
    }

    /// Runs `read` on a snapshot that is captured after this call. A cancelled read does not run.
    pub async fn run_read<T: Send + 'static>(
        &self,
        client: ClientId,
        cost: Duration,
        read: impl FnOnce(&Arc<S>) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let read = |snapshot: Option<&Arc<S>>| read(snapshot.expect("the read needs a snapshot"));
        self.queue_read(client, cost, true, read).await
    }

    /// [`Self::run_read`] without a snapshot, whose capture waits for the entry that is being applied.
    pub async fn run_work<T: Send + 'static>(
        &self,
        client: ClientId,
        cost: Duration,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.queue_read(client, cost, false, |_| work()).await
    }

    async fn queue_read<T: Send + 'static>(
        &self,
        client: ClientId,
        cost: Duration,
        needs_snapshot: bool,
        read: impl FnOnce(Option<&Arc<S>>) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (sender, receiver) = oneshot::channel();
        let run = Box::new(move |snapshot: Option<&Arc<S>>| {
            if !sender.is_closed() {
                _ = sender.send(read(snapshot));
            }
        });
        let is_delivery = client.0 >> u32::BITS << u32::BITS == DELIVERY_CLIENT_PREFIX;
        let lane = &self.lanes[if cost <= BATCH_COST { 0 } else { 1 + usize::from(is_delivery) }];
        // A refused read is dropped, which fails the receiver.
        _ = lane.reads.lock().push(
            client,
            cost.as_micros() as u64,
            Read { cost, needs_snapshot, run },
        );
        lane.has_reads.notify_one();
        let message = "this client has too many reads waiting at the chain";
        receiver.await.map_err(|_| ApiError::new(ErrorCode::Overloaded, message))?
    }
}

impl<S: Send + Sync + 'static> Lane<S> {
    async fn run_batches<F: Future<Output = S>>(
        self: Arc<Self>,
        is_extra: bool,
        host: Host,
        capture_snapshot: impl Fn() -> F,
    ) {
        let mut max_cost = BATCH_COST;
        loop {
            if is_extra {
                self.has_backlog.notified().await;
            }
            // A busy chain holds its lock for a whole epoch, and on a busy host each change of thread
            // waits for a CPU. The batch grows with the last wait, so that waiting takes at most half
            // of the lane's time.
            let batch = self.take_batch(max_cost);
            let cost: Duration = batch.iter().map(|read| read.cost).sum();
            if batch.is_empty() {
                if !is_extra {
                    self.has_reads.notified().await;
                }
                continue;
            }
            if !self.reads.lock().is_empty() && host.get_load().spare_cores >= 1.0 {
                self.has_backlog.notify_one();
            }
            let (started_at, mut snapshot) = (Instant::now(), None);
            if batch.iter().any(|read| read.needs_snapshot) {
                snapshot = Some(Arc::new(capture_snapshot().await));
            }
            let run_time = host.run_blocking(move || {
                let started_at = Instant::now();
                batch.into_iter().for_each(|read| (read.run)(snapshot.as_ref()));
                started_at.elapsed()
            });
            let run_time = run_time.await;
            let wait_time = started_at.elapsed().saturating_sub(run_time);
            let speedup = cost
                .div_duration_f64(run_time.max(Duration::from_nanos(1)))
                .clamp(1.0, MAX_SPEEDUP);
            max_cost = wait_time.clamp(BATCH_COST.mul_f64(speedup), MAX_BATCH_COST);
        }
    }

    fn take_batch(&self, max_cost: Duration) -> Vec<Read<S>> {
        let (mut reads, mut batch, mut cost) = (self.reads.lock(), Vec::new(), Duration::ZERO);
        while cost < max_cost
            && let Some((_, read)) = reads.pop()
        {
            cost += read.cost;
            batch.push(read);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_client_that_fills_a_lane_is_refused_and_delays_another_by_one_read() {
        let queue = ReadQueue::start(&Host::real(), || async {});
        let read_count = Arc::new(AtomicUsize::new(0));
        let count_read = |client| {
            let read_count = read_count.clone();
            let count = move |_: &_| Ok(read_count.fetch_add(1, Ordering::Relaxed));
            queue.run_read(ClientId(client), 50 * BATCH_COST, count)
        };
        let flood = join_all((0..101).map(|_| count_read(1)));
        let (mut flood, preceding_count) = tokio::join!(biased; flood, count_read(2));
        assert!(preceding_count.unwrap() <= 1);
        assert_eq!(flood.pop().unwrap().unwrap_err().code, ErrorCode::Overloaded);
        assert!(flood.iter().all(Result::is_ok));
    }

    #[tokio::test]
    async fn work_needs_no_snapshot() {
        let queue = ReadQueue::<()>::start(&Host::real(), std::future::pending);
        assert_eq!(queue.run_work(ClientId(1), BATCH_COST, || Ok(7)).await, Ok(7));
    }

    #[tokio::test(start_paused = true)]
    async fn reads_share_a_snapshot_for_which_the_lane_waits_long() {
        let queue = ReadQueue::start(&Host::real(), || tokio::time::sleep(50 * BATCH_COST));
        let started_at = Instant::now();
        join_all((0..101).map(|_| queue.run_read(ClientId(1), BATCH_COST, |_| Ok(())))).await;
        assert_eq!(started_at.elapsed(), 3 * 50 * BATCH_COST);
    }

    #[tokio::test]
    async fn a_long_read_for_delivery_finishes_while_a_client_holds_its_lane() {
        let queue = ReadQueue::start(&Host::real(), || async {});
        let (sender, receiver) = std::sync::mpsc::channel();
        let held = queue.run_work(ClientId(1), 2 * BATCH_COST, move || Ok(receiver.recv()));
        let delivery = queue
            .run_work(get_delivery_client(ChainId(1)), 3 * BATCH_COST, move || Ok(sender.send(7)));
        assert_eq!(tokio::join!(biased; held, delivery), (Ok(Ok(7)), Ok(Ok(()))));
    }

    #[tokio::test]
    async fn a_short_read_finishes_while_a_long_one_runs() {
        let queue = ReadQueue::start(&Host::real(), || async {});
        let (sender, receiver) = std::sync::mpsc::channel();
        let long = queue.run_read(ClientId(1), 2 * BATCH_COST, move |_| Ok(receiver.recv()));
        let short = queue.run_read(ClientId(1), BATCH_COST, move |_| Ok(sender.send(7)));
        assert_eq!(tokio::join!(biased; long, short), (Ok(Ok(7)), Ok(Ok(()))));
    }
}
