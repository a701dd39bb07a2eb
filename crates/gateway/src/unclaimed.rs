//! Finds a wallet's unclaimed transfers: sources list its exits, and destinations say which of them
//! they have not credited. A destination thus stores nothing about an exit that it has not claimed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_api::field::{parse_address, parse_chain, refuse_field};
use buttonwood_api::listing::{format_page_token, parse_page_size, parse_page_token};
use buttonwood_api::{ClaimWait, proto};
use buttonwood_messages::chain::{ChainReply, ChainRequest, ClientId, PolicyHold};
use buttonwood_messages::listing::{
    CertifiedExit, CursorPage, EntryId, EntryKind, FilterUnclaimed, GetPolicyHolds,
    ListExitPositions, ListHistory, MAX_PAGE_ITEMS, MAX_PAGE_POSITIONS, Order, ReadExits,
};
use buttonwood_messages::{ApiError, Call, ErrorCode};
use buttonwood_protocol::{Address, ChainId, Exit, Gap, Position};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::chain_search::Search;
use crate::gateway::{CallResult, Gateway, refuse_reply};
use crate::search_cursor::SearchCursor;

/// The sources that are asked at once. Those after the one that fills the page work in vain.
const MAX_CONCURRENT_SOURCES: u32 = 64;
/// One page examines a source's exits for at most this many rounds, and starts none after this time.
const MAX_SOURCE_ROUNDS: usize = 8;
const SOURCE_ROUNDS_TIMEOUT: Duration = Duration::from_millis(500);

type UnclaimedExit = (CertifiedExit, ClaimWait);

/// One request, without its page token.
struct Listing<'a> {
    gateway: &'a Gateway,
    client: ClientId,
    chain: ChainId,
    wallet: Address,
    other_chain: Option<ChainId>,
    page_size: u32,
    /// The other chains whose query is in a call to `chain`, or has ended in one.
    blocked_chains: Mutex<BTreeSet<u32>>,
}

fn build_response(
    exits: &[UnclaimedExit],
    next_page_token: String,
    unanswered_chains: Vec<proto::UnansweredChain>,
) -> proto::ListUnclaimedTransfersResponse {
    let transfers = exits.iter().map(|(certified, wait)| proto::UnclaimedTransfer {
        exit: proto::Exit::from(&certified.exit).into(),
        waiting_for: wait.get_waiting_for().into(),
        source_height: Some(certified.height.0),
        timestamp_ms: Some(certified.timestamp_ms),
        booked_at_ms: Some(certified.booked_at_ms),
    });
    let transfers = transfers.collect();
    proto::ListUnclaimedTransfersResponse { transfers, next_page_token, unanswered_chains }
}

impl Gateway {
    pub async fn list_unclaimed_transfers(
        &self,
        client: ClientId,
        request: proto::ListUnclaimedTransfersRequest,
    ) -> CallResult<proto::ListUnclaimedTransfersResponse> {
        let listing = Listing {
            gateway: self,
            client,
            chain: parse_chain("chain", request.chain)?,
            wallet: parse_address("wallet", &request.wallet)?,
            other_chain: request.other_chain.map(ChainId),
            page_size: parse_page_size(request.page_size)?,
            blocked_chains: Mutex::default(),
        };
        for chain in [listing.chain].into_iter().chain(listing.other_chain) {
            self.check_chain(chain).await?;
        }
        match request.role.as_known() {
            Some(proto::WalletRole::WALLET_ROLE_SENDER) => {
                listing.list_sent(&request.page_token).await
            }
            Some(proto::WalletRole::WALLET_ROLE_RECIPIENT) => {
                listing.list_incoming(&request.page_token).await
            }
            _ => {
                let cause = "expected WALLET_ROLE_SENDER or WALLET_ROLE_RECIPIENT";
                Err(refuse_field("role", cause).into())
            }
        }
    }
}

impl Listing<'_> {
    /// Calls `chain` about transfers whose other end is `other_end`.
    async fn call_end<C: Call<ChainRequest, ChainReply>>(
        &self,
        (chain, other_end): (ChainId, ChainId),
        item_count: usize,
        call: C,
    ) -> CallResult<C::Output> {
        if chain == self.chain {
            self.blocked_chains.lock().insert(other_end.0);
        }
        let reply = self.gateway.call_chain(self.client, chain, item_count, call).await?;
        self.blocked_chains.lock().remove(&other_end.0);
        Ok(reply)
    }

    /// Names the wallet's own chain, once, in place of the chains whose query it has failed.
    fn attribute_failures(
        &self,
        mut unanswered: Vec<proto::UnansweredChain>,
    ) -> Vec<proto::UnansweredChain> {
        let blocked_chains = self.blocked_chains.lock();
        for entry in &mut unanswered {
            if let Some(chain) = entry.chain.filter(|chain| blocked_chains.contains(chain)) {
                entry.chain = Some(self.chain.0);
                // A search has replaced the error of a closed chain's query.
                if ApiError::from((*entry.error).clone()).code == ErrorCode::Unavailable
                    || self.gateway.backend.get_registry().is_chain_closed(ChainId(chain))
                {
                    let message = format!("chain {} did not answer", self.chain);
                    entry.error =
                        proto::Error::from(ApiError::new(ErrorCode::Unavailable, message)).into();
                }
            }
        }
        unanswered.sort_by_key(|entry| entry.chain);
        unanswered.dedup_by_key(|entry| entry.chain);
        unanswered
    }

    /// Examines one full page of the wallet's history.
    async fn list_sent(&self, token: &str) -> CallResult<proto::ListUnclaimedTransfersResponse> {
        let Self { gateway, client, chain: source, wallet, .. } = *self;
        let (kinds, after) = (vec![EntryKind::Sent], parse_page_token(token)?);
        let max_count = MAX_PAGE_ITEMS as u32;
        let call = ListHistory {
            wallet,
            kinds,
            order: Order::NewestFirst,
            after,
            max_count,
            reference: None,
        };
        let sent = gateway.call_chain(client, source, MAX_PAGE_ITEMS, call).await?.entries;
        let mut destinations = BTreeMap::<ChainId, BTreeMap<Position, EntryId>>::new();
        for entry in sent.items.iter().take(MAX_PAGE_ITEMS) {
            let (position, _) = entry.exit.ok_or_else(|| refuse_reply(source))?;
            if self.other_chain.is_none_or(|chain| chain == entry.destination) {
                destinations.entry(entry.destination).or_default().insert(position, entry.id);
            }
        }
        gateway.check_search_budget(client, destinations.len())?;
        let answers = destinations.into_iter().map(|(destination, ids)| {
            gateway.query_chain(client, destination, async move {
                let positions = Vec::from_iter(ids.keys().copied());
                if gateway.backend.get_registry().is_chain_closed(destination) {
                    // The operator may have reopened it.
                    gateway.confirm_registry().await?;
                }
                gateway.check_chain(destination).await?;
                let registry = gateway.backend.get_registry();
                let unserved_wait = match registry.is_chain_closed(destination) {
                    true => Some(ClaimWait::ClosedDestination),
                    false => registry
                        .lacks_replicas(destination)
                        .then_some(ClaimWait::ExternalDestination),
                };
                let mut unclaimed = if unserved_wait.is_some() {
                    positions
                } else {
                    let call = FilterUnclaimed { source, positions, max_count };
                    gateway.call_chain(client, destination, 1, call).await?.items
                };
                // The source would refuse other or repeated positions, and be named for that.
                if !unclaimed.is_sorted_by(|left, right| left < right)
                    || !unclaimed.iter().all(|position| ids.contains_key(position))
                {
                    return Err(refuse_reply(destination));
                }
                // One more than a page shows whether another page follows.
                let newest = unclaimed
                    .split_off(unclaimed.len().saturating_sub(self.page_size as usize + 1));
                let identify = |exit: UnclaimedExit| Some((*ids.get(&exit.0.exit.position)?, exit));
                let exits = self
                    .describe_exits(source, destination, newest, unserved_wait)
                    .await?
                    .into_iter();
                exits
                    .map(identify)
                    .collect::<Option<Vec<_>>>()
                    .ok_or_else(|| refuse_reply(destination))
            })
        });
        let (mut found, mut unanswered) = (Vec::new(), Vec::new());
        for answer in join_all(answers).await {
            match answer {
                Ok(exits) => found.extend(exits),
                Err(chain) if self.other_chain.is_some() => return Err((*chain.error).clone()),
                Err(chain) => unanswered.push(chain),
            }
        }
        found.sort_by_key(|(id, _)| Reverse(*id));
        let page_size = self.page_size as usize;
        let next = if found.len() > page_size { Some(found[page_size - 1].0) } else { sent.next };
        let exits = Vec::from_iter(found.into_iter().take(page_size).map(|(_, exit)| exit));
        Ok(build_response(&exits, format_page_token(next), self.attribute_failures(unanswered)))
    }

    async fn list_incoming(
        &self,
        token: &str,
    ) -> CallResult<proto::ListUnclaimedTransfersResponse> {
        let search = Search {
            client: self.client,
            only_chain: self.other_chain,
            start: SearchCursor::parse_token(token)?,
            page_size: self.page_size,
            concurrency: MAX_CONCURRENT_SOURCES,
        };
        let search_source = |source, after| self.search_source(source, after);
        let page = self.gateway.search_chains(search, search_source).await?;
        Ok(build_response(
            &page.items,
            format_page_token(page.next),
            self.attribute_failures(page.unanswered),
        ))
    }

    /// Returns the unclaimed exits from `source` to the wallet, at positions above `after`.
    async fn search_source(
        &self,
        source: ChainId,
        after: Option<Position>,
    ) -> CallResult<CursorPage<(Position, UnclaimedExit), Position>> {
        let Self { gateway, client, chain: destination, wallet: recipient, page_size, .. } = *self;
        if source == destination {
            return Ok(CursorPage { items: Vec::new(), next: None });
        }
        let deadline = Instant::now() + SOURCE_ROUNDS_TIMEOUT;
        let mut unclaimed = CursorPage { items: Vec::new(), next: after };
        for _ in 0..MAX_SOURCE_ROUNDS {
            let call = ListExitPositions { destination, recipient, after: unclaimed.next };
            let exits = gateway.call_chain(client, source, MAX_PAGE_ITEMS, call).await?;
            // The destination would refuse such positions, and be named for that.
            if exits.items.len() > MAX_PAGE_POSITIONS
                || !exits.items.is_sorted()
                || exits.items.last() == Some(&Gap::OPEN_END)
            {
                return Err(refuse_reply(source));
            }
            unclaimed.next = exits.next;
            if !exits.items.is_empty() {
                let call = FilterUnclaimed { source, positions: exits.items, max_count: page_size };
                let page = self.call_end((destination, source), MAX_PAGE_ITEMS, call).await?;
                unclaimed = CursorPage { next: page.next.or(exits.next), ..page };
            }
            if !unclaimed.items.is_empty() || unclaimed.next.is_none() || Instant::now() > deadline
            {
                break;
            }
        }
        let mut exits = self.describe_exits(source, destination, unclaimed.items, None).await?;
        exits.retain(|(certified, _)| {
            (certified.exit.destination, certified.exit.payment.recipient)
                == (destination, recipient)
        });
        let items = Vec::from_iter(exits.into_iter().map(|exit| (exit.0.exit.position, exit)));
        // For height 0 or a repeated cursor, a client discards the page with the other chains' exits.
        let mut cursors = items.iter().map(|(position, _)| *position).chain(unclaimed.next);
        if cursors.any(|cursor| Some(cursor) <= after)
            || items.iter().any(|(_, (certified, _))| certified.height.0 == 0)
        {
            return Err(refuse_reply(source));
        }
        Ok(CursorPage { items, next: unclaimed.next })
    }

    /// Reads the unclaimed exits at `positions`, and finds out what each waits for. That is
    /// `unserved_wait` for a destination that cannot be asked.
    async fn describe_exits(
        &self,
        source: ChainId,
        destination: ChainId,
        positions: Vec<Position>,
        unserved_wait: Option<ClaimWait>,
    ) -> CallResult<Vec<UnclaimedExit>> {
        let count = positions.len();
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        let call = ReadExits { positions: positions.clone() };
        let certified = self.call_end((source, destination), count, call).await?;
        let exits = Vec::from_iter(certified.iter().map(|certified| certified.exit));
        let requested = positions.into_iter().map(|position| (source, position));
        if !exits.iter().map(|exit| (exit.source, exit.position)).eq(requested) {
            return Err(refuse_reply(source));
        }
        let mut waits = match unserved_wait {
            Some(wait) => {
                let (mut waits, height) = (vec![wait; count], certified[0].height);
                let exits = exits.iter().enumerate().collect();
                for index in self.gateway.find_credited_returns(self.client, exits, height).await {
                    waits[index] = ClaimWait::Returned;
                }
                waits
            }
            None => {
                let holds =
                    certified.iter().zip(self.read_holds((destination, source), &exits).await?);
                holds.map(|(it, hold)| ClaimWait::new(&it.exit, it.is_over_quota, hold)).collect()
            }
        };
        if self.gateway.backend.get_registry().is_chain_retired(destination) {
            let holds = waits.iter_mut().zip(self.read_holds((source, destination), &exits).await?);
            let refunded = holds.filter(|(_, hold)| *hold == Some(PolicyHold::Returned));
            refunded.for_each(|(wait, _)| *wait = ClaimWait::Returned);
        }
        Ok(certified.into_iter().zip(waits).collect())
    }

    /// Asks the first of `ends`, which are the two chains of `exits`.
    async fn read_holds(
        &self,
        ends: (ChainId, ChainId),
        exits: &[Exit],
    ) -> CallResult<Vec<Option<PolicyHold>>> {
        let holds =
            self.call_end(ends, exits.len(), GetPolicyHolds { exits: exits.to_vec() }).await?;
        (holds.len() == exits.len()).then_some(holds).ok_or_else(|| refuse_reply(ends.0))
    }
}
