//! Sends one query to many chains, and pages through their answers in turns.
//!
//! A chain that does not answer in time is reported and skipped, so it delays a page by at most one
//! timeout.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use buttonwood_api::proto;
use buttonwood_messages::chain::{ClientId, ClientRequest};
use buttonwood_messages::listing::CursorPage;
use buttonwood_messages::recovery::GetStartVersion;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::ChainId;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::gateway::{CallResult, Gateway};
use crate::search_budget::SearchBudget;
use crate::search_cursor::{ChainCursor, SearchCursor};

pub(crate) const CHAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// Below `CHAIN_TIMEOUT`, so that a closed chain without replicas is reported as closed.
const CLOSED_CHAIN_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A page covers at most this many chains, and takes no further chain after this time.
pub(crate) const MAX_PAGE_CHAINS: u32 = 1_024;
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// What a gateway's searches share.
pub(crate) struct Searches {
    budget: Mutex<SearchBudget>,
    /// For each closed chain that has timed out, the task that ends when it answers again.
    probes: Mutex<BTreeMap<ChainId, JoinSet<()>>>,
}

impl Default for Searches {
    fn default() -> Self {
        Self { budget: Mutex::new(SearchBudget::new(Instant::now())), probes: Mutex::default() }
    }
}

pub(crate) struct Search<Cursor> {
    pub client: ClientId,
    /// `None` asks every chain.
    pub only_chain: Option<ChainId>,
    pub start: SearchCursor<Cursor>,
    pub page_size: u32,
    /// The most chains that are asked at once.
    pub concurrency: u32,
}

pub(crate) struct SearchPage<Item, Next> {
    pub items: Vec<Item>,
    pub next: Option<Next>,
    pub unanswered: Vec<proto::UnansweredChain>,
}

impl Gateway {
    pub fn check_search_budget(
        &self,
        client: ClientId,
        chain_count: usize,
    ) -> Result<(), ApiError> {
        self.searches.budget.lock().check_search(client, chain_count, Instant::now())
    }

    /// Runs the part of a search that concerns `chain`, within the timeout.
    pub async fn query_chain<T>(
        &self,
        client: ClientId,
        chain: ChainId,
        query: impl Future<Output = CallResult<T>>,
    ) -> Result<T, proto::UnansweredChain> {
        self.searches.budget.lock().charge_chain(client, Instant::now());
        let answer = timeout(CHAIN_TIMEOUT, query).await.unwrap_or_else(|_| {
            let message = format!("chain {chain} did not answer within {CHAIN_TIMEOUT:?}");
            Err(ApiError::new(ErrorCode::Unavailable, message).into())
        });
        answer.map_err(|error| proto::UnansweredChain { chain: Some(chain.0), error: error.into() })
    }

    /// `read_page` returns a chain's items after a cursor, each with the cursor that follows it.
    pub async fn search_chains<Item, Cursor: Copy, F>(
        &self,
        search: Search<Cursor>,
        read_page: impl Fn(ChainId, Option<Cursor>) -> F,
    ) -> CallResult<SearchPage<Item, SearchCursor<Cursor>>>
    where
        F: Future<Output = CallResult<CursorPage<(Cursor, Item), Cursor>>>,
    {
        let SearchPage { items, next, unanswered } =
            self.read_search_page(&search, read_page).await?;
        let next = match search.only_chain {
            Some(_) => next.map(SearchCursor::new),
            None => search.start.advance(next, items.len() as u32, search.page_size),
        };
        Ok(SearchPage { items, next, unanswered })
    }

    async fn read_search_page<Item, Cursor: Copy, F>(
        &self,
        search: &Search<Cursor>,
        read_page: impl Fn(ChainId, Option<Cursor>) -> F,
    ) -> CallResult<SearchPage<Item, ChainCursor<Cursor>>>
    where
        F: Future<Output = CallResult<CursorPage<(Cursor, Item), Cursor>>>,
    {
        let (first_chain, first_cursor) = search.start.current;
        let read_page = |chain| read_page(chain, first_cursor.filter(|_| chain == first_chain));
        let mut page = SearchPage { items: Vec::new(), next: None, unanswered: Vec::new() };
        if let Some(chain) = search.only_chain {
            page.add_answer(chain, read_page(chain).await?, search.page_size);
            return Ok(page);
        }
        let chain_count = self.backend.get_registry().get_chain_count();
        let chains = match search.start.is_later_turn {
            true => first_chain.0..first_chain.0.saturating_add(1),
            false => first_chain.0..chain_count.min(first_chain.0.saturating_add(MAX_PAGE_CHAINS)),
        };
        self.check_search_budget(search.client, chains.len())?;
        let confirmation = self.confirm_registry().shared();
        let query_chain = |chain| {
            let (query, confirmation) = (read_page(chain), confirmation.clone());
            self.query_chain(search.client, chain, async move {
                let registry = self.backend.get_registry();
                if registry.lacks_replicas(chain) {
                    return Ok(CursorPage { items: Vec::new(), next: None });
                }
                if !registry.is_chain_closed(chain) {
                    return query.await;
                }
                // Its replicas may still run, and its exits stay claimable.
                if !self.is_probing(chain) {
                    match timeout(CLOSED_CHAIN_TIMEOUT, query).await {
                        Ok(Ok(answer)) => return Ok(answer),
                        Ok(Err(_)) => {}
                        Err(_) => self.start_probe(chain),
                    }
                }
                // The operator may have reopened it.
                confirmation.await?;
                let (code, cause) = match self.backend.get_registry().is_chain_closed(chain) {
                    true => (ErrorCode::NotFound, "is closed and cannot be read"),
                    false => (ErrorCode::Unavailable, "did not answer"),
                };
                Err(ApiError::new(code, format!("chain {chain} {cause}")).into())
            })
        };
        let (next_chain, confirmed) =
            tokio::join!(page.collect_answers(chains, search, query_chain), confirmation.clone());
        if search.start.is_later_turn {
            return Ok(page);
        }
        let has_later_chain = next_chain.0 < self.backend.get_registry().get_chain_count();
        // More chains may have joined, so a search ends only under a confirmed registry. The page
        // after the last known chain fails until then.
        let may_continue = match confirmed {
            Err(error) if next_chain == first_chain && !has_later_chain => return Err(error.into()),
            confirmed => has_later_chain || confirmed.is_err(),
        };
        if page.next.is_none() && may_continue {
            page.next = Some((next_chain, None));
        }
        Ok(page)
    }

    fn is_probing(&self, chain: ChainId) -> bool {
        let mut probes = self.searches.probes.lock();
        probes.retain(|_, probe| probe.try_join_next().is_none());
        probes.contains_key(&chain)
    }

    /// Makes searches skip the closed `chain` until its sequencer answers, or it is reopened.
    fn start_probe(&self, chain: ChainId) {
        let backend = self.backend.clone();
        let probe = async move {
            let request = ClientRequest { client: ClientId(0), request: GetStartVersion.into() };
            while backend.get_registry().is_chain_closed(chain)
                && backend.call_chain(chain, None, request.clone()).await.is_err()
            {
                sleep(PROBE_INTERVAL).await;
            }
        };
        self.searches.probes.lock().entry(chain).or_insert_with(|| JoinSet::from_iter([probe]));
    }

    pub async fn confirm_registry(&self) -> Result<(), ApiError> {
        let registry = timeout(CHAIN_TIMEOUT, self.backend.fetch_registry()).await;
        registry.ok().flatten().map(drop).ok_or_else(|| {
            let message = "cannot ask the aggregator which chains exist and are open";
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }
}

impl<Item, Cursor: Copy> SearchPage<Item, ChainCursor<Cursor>> {
    /// Returns the chain after the last one whose answer was used.
    async fn collect_answers<F>(
        &mut self,
        chains: Range<u32>,
        search: &Search<Cursor>,
        query_chain: impl Fn(ChainId) -> F,
    ) -> ChainId
    where
        F: Future<Output = Result<CursorPage<(Cursor, Item), Cursor>, proto::UnansweredChain>>,
    {
        let (deadline, mut chain) = (Instant::now() + PAGE_TIMEOUT, ChainId(chains.start));
        let answers = futures::stream::iter(chains).map(|chain| query_chain(ChainId(chain)));
        let mut answers = pin!(answers.buffered(search.concurrency as usize));
        while self.next.is_none()
            && Instant::now() < deadline
            && let Some(answer) = answers.next().await
        {
            match answer {
                Ok(answer) => self.add_answer(chain, answer, search.page_size),
                Err(unanswered) => self.unanswered.push(unanswered),
            }
            chain.0 = chain.0.saturating_add(1);
        }
        chain
    }

    /// Sets `next` if `chain` has items that are not in the page.
    fn add_answer(
        &mut self,
        chain: ChainId,
        answer: CursorPage<(Cursor, Item), Cursor>,
        size: u32,
    ) {
        let mut last_cursor = None;
        for (cursor, item) in answer.items {
            if self.items.len() == size as usize {
                self.next = Some((chain, last_cursor));
                return;
            }
            self.items.push(item);
            last_cursor = Some(cursor);
        }
        self.next = answer.next.map(|cursor| (chain, Some(cursor)));
    }
}
