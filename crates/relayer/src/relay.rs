//! Shares the router between a relayer's tasks, and wakes the ones that it has work for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use buttonwood_delivery::wire::AnnouncementService;
use buttonwood_metrics::{Monitored, Scrape};
use buttonwood_node::NodeContext;
use buttonwood_protocol::ChainId;
use buttonwood_runtime::BoxFuture;
use buttonwood_transport::Incoming;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::RelayerSettings;
use crate::router::{Router, SessionId, SessionKey};
use crate::source_link::{LinkWakeups, run_source_link};

pub(crate) struct Relay {
    pub context: NodeContext,
    pub settings: RelayerSettings,
    pub connected_source_count: AtomicUsize,
    pub unreachable_sources: watch::Sender<BTreeSet<ChainId>>,
    /// Held only for table and queue operations. Decoding, encoding and TLS run outside it.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    router: Router,
    links: BTreeMap<ChainId, Arc<LinkWakeups>>,
    session_wakeups: BTreeMap<SessionKey, Arc<Notify>>,
}

impl Monitored for Relay {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()> {
        let count = self.connected_source_count.load(Ordering::Relaxed) as f64;
        let help = "Chains to whose sequencer the relayer is connected";
        scrape.add_gauge("buttonwood_relayer_connected_sources", help, count);
        Box::pin(async { self.state.lock().router.collect_metrics(scrape) })
    }

    /// One unreachable source may be down itself.
    fn check_readiness(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            match (
                self.connected_source_count.load(Ordering::Relaxed),
                self.state.lock().links.len(),
            ) {
                (0, count @ 2..) => Err(format!("it reaches none of {count} chains' sequencers")),
                _ => Ok(()),
            }
        })
    }
}

impl Relay {
    pub fn new(context: NodeContext, settings: RelayerSettings) -> Self {
        let (connected_source_count, unreachable_sources, state) = Default::default();
        Self { context, settings, connected_source_count, unreachable_sources, state }
    }

    pub fn modify_router<R>(self: &Arc<Self>, modify: impl FnOnce(&mut Router) -> R) -> R {
        let mut state = self.state.lock();
        let result = modify(&mut state.router);
        let wakeups = state.router.take_wakeups();
        for (source, path) in wakeups.sources {
            let link = state.links.entry(source).or_insert_with(|| {
                let link = Arc::new(LinkWakeups::default());
                tokio::spawn(run_source_link(self.clone(), source, link.clone()));
                link
            });
            link.requests[path as usize].notify_one();
        }
        wakeups.sessions.iter().for_each(|key| state.session_wakeups[key].notify_one());
        result
    }

    /// Returns a new session, and what notifies it when it has bundles or has been replaced.
    /// Calls for one `key` must not overlap.
    pub fn open_session(self: &Arc<Self>, key: SessionKey) -> (SessionId, Arc<Notify>) {
        let (id, wakeup) = (self.modify_router(|router| router.open_session(key)), Arc::default());
        if let Some(replaced) = self.state.lock().session_wakeups.insert(key, Arc::clone(&wakeup)) {
            replaced.notify_one();
        }
        (id, wakeup)
    }

    pub async fn accept_announcements(
        self: Arc<Self>,
        mut incoming: Incoming<AnnouncementService>,
    ) {
        loop {
            let replica = incoming.next().await.0.node;
            let source = replica.get_chain().expect("the service allows only chains");
            if let Some(link) = self.state.lock().links.get(&source) {
                link.announced_sequencer.send_replace(Some(replica));
            }
        }
    }
}
