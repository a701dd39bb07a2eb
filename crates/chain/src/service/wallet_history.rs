//! Reads by wallet: its history, and the steps that find its unclaimed exits.

use std::ops::Range;

use buttonwood_messages::chain::PolicyHold;
use buttonwood_messages::listing::{
    CertifiedExit, CursorPage, EntryId, EntryKind, FilterUnclaimed, GetPolicyHolds, HistoryEntry,
    HistoryPage, ListExitPositions, ListHistory, MAX_PAGE_ITEMS, MAX_PAGE_POSITIONS, Order,
    ReadExits,
};
use buttonwood_messages::{ApiError, ErrorCode, check_length};
use buttonwood_protocol::{Action, ChainId, Exit, Gap, Height, Position, TokenId};
use buttonwood_storage::{Direction, PostingMatches};

use super::{Call, MAX_TURN_LOOKUPS};
use crate::sequencer::find_policy_hold;
use crate::state::{ArchivedEpoch, EntryLocation, State, tables};

/// One call runs at most this many searches of an index, each in a turn of its own.
const MAX_CALL_SEARCHES: usize = 64;
/// One call looks up at most this many gaps. It thus examines every position of a full page.
const MAX_CALL_GAP_LOOKUPS: usize = 2 * MAX_PAGE_ITEMS;

fn read_entry(
    epoch: &ArchivedEpoch,
    chain: ChainId,
    id: EntryId,
) -> Result<HistoryEntry, ApiError> {
    let EntryLocation { height, kind, index } = EntryLocation::from_id(id);
    let timestamp_ms = epoch.get_timestamp_ms();
    let Exit { source, destination, position, payment, .. } = match kind {
        EntryKind::Received => epoch.read_credit(index)?,
        EntryKind::Sent => epoch.read_exit(index)?,
        EntryKind::Local | EntryKind::Mint => {
            let signed = epoch.read_operation(index)?;
            let (recipient, token, amount) = match signed.operation.action {
                Action::Transfer { recipient, token, amount } => (recipient, token, amount),
                Action::Issue { recipient, operation } => {
                    let (index, amount) = operation.get_issuance();
                    (recipient, TokenId { issuer: chain, index }, amount)
                }
                Action::Withdraw { .. } => unreachable!("a withdrawal is indexed by its exits"),
            };
            return Ok(HistoryEntry {
                id,
                kind,
                height,
                timestamp_ms,
                source: chain,
                destination: chain,
                exit: None,
                sender: signed.compute_sender(),
                recipient,
                token,
                amount,
                transfer_id: signed.operation.transfer_id,
            });
        }
    };
    Ok(HistoryEntry {
        id,
        kind,
        height,
        timestamp_ms,
        source,
        destination,
        exit: Some((position, payment.claim_mode)),
        sender: payment.sender,
        recipient: payment.recipient,
        token: payment.token,
        amount: payment.amount,
        transfer_id: payment.transfer_id,
    })
}

/// Narrows `range` to what follows `item` in `direction`.
fn skip_through(range: &mut Range<u64>, direction: Direction, item: u64) {
    match direction {
        Direction::Ascending => range.start = item.saturating_add(1),
        Direction::Descending => range.end = range.end.min(item),
    }
}

impl Call<'_> {
    pub(super) async fn list_history(&self, request: ListHistory) -> Result<HistoryPage, ApiError> {
        let ListHistory { wallet, kinds, order, after, max_count } = request;
        check_length("entries", max_count as usize, MAX_PAGE_ITEMS)?;
        check_length("kinds", kinds.len(), EntryKind::ALL.len())?;
        self.confirm_recency().await?;
        let height = self.confirm_certified_height().await?;
        let direction = match order {
            Order::NewestFirst => Direction::Descending,
            Order::OldestFirst => Direction::Ascending,
        };
        let search = move |state: &State, range, max_count| {
            let index = state.machine.get_wallet_index();
            index.search_entries(&state.store, wallet, &kinds, range, max_count)
        };
        let range = (0..EntryLocation::compute_id_bound(height), direction);
        let matches =
            self.search_index(range, after.map(|id| id.0), max_count as usize, search).await?;

        let ids = matches.items.into_iter().map(EntryId);
        let items = Vec::from_iter(ids.map(|id| (EntryLocation::from_id(id).height, id)));
        let chain = self.sequencer.chain.id;
        let read = move |epoch: &ArchivedEpoch, id| read_entry(epoch, chain, id);
        let mut items = self.sequencer.read_items(self.client, &items, read).await?;
        items.retain(|entry| {
            entry.kind != EntryKind::Received && entry.sender == wallet
                || entry.kind != EntryKind::Sent && entry.recipient == wallet
        });
        let entries = CursorPage { items, next: matches.stopped_at.map(EntryId) };
        Ok(HistoryPage { entries, height })
    }

    pub(super) async fn list_exit_positions(
        &self,
        ListExitPositions { destination, recipient, after }: ListExitPositions,
    ) -> Result<CursorPage<Position, Position>, ApiError> {
        self.confirm_recency().await?;
        self.confirm_certified_height().await?;
        let end = self.sequencer.certification.borrow().get_certified_header().get_next_position();
        let search = move |state: &State, range, max_count| {
            let index = state.machine.get_wallet_index();
            index.search_exits(&state.store, (destination, recipient), range, max_count)
        };
        let (range, after) = ((0..end.0, Direction::Ascending), after.map(|position| position.0));
        let matches = self.search_index(range, after, MAX_PAGE_POSITIONS, search).await?;
        let items = matches.items.into_iter().map(Position).collect();
        Ok(CursorPage { items, next: matches.stopped_at.map(Position) })
    }

    /// Repeats `search` until it has `max_count` items, or the range or the call's work is used up.
    async fn search_index(
        &self,
        (mut range, direction): (Range<u64>, Direction),
        after: Option<u64>,
        max_count: usize,
        search: impl Fn(&State, (Range<u64>, Direction), usize) -> PostingMatches
        + Clone
        + Send
        + 'static,
    ) -> Result<PostingMatches, ApiError> {
        let mut found = PostingMatches { items: Vec::new(), stopped_at: after };
        for round in 0..MAX_CALL_SEARCHES {
            found.stopped_at.inspect(|item| skip_through(&mut range, direction, *item));
            let (search, range) = (search.clone(), (range.clone(), direction));
            let count = max_count.max(1) - found.items.len();
            // A first search is mostly short. A later one is long, so it leaves the main thread.
            let lookup_count = if round == 0 { MAX_TURN_LOOKUPS } else { 4 * MAX_TURN_LOOKUPS };
            let read = move |state: &mut State| search(state, range, count);
            let matches = self.sequencer.read_state(self.client, lookup_count, read).await?;
            found.items.extend(matches.items);
            found.stopped_at = matches.stopped_at;
            if found.stopped_at.is_none() || found.items.len() >= max_count.max(1) {
                break;
            }
        }
        Ok(found)
    }

    pub(super) async fn filter_unclaimed(
        &self,
        FilterUnclaimed { source, positions, max_count }: FilterUnclaimed,
    ) -> Result<CursorPage<Position, Position>, ApiError> {
        check_length("positions", positions.len(), MAX_PAGE_POSITIONS)?;
        if !positions.is_sorted() || positions.last() == Some(&Gap::OPEN_END) {
            let message = "the positions must ascend and be below 2^64 - 1";
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        self.confirm_recency().await?;
        let (mut unclaimed, mut examined_count, mut height) = (Vec::new(), 0, Height(0));
        let max_count = max_count.max(1) as usize;
        for _ in 0..MAX_CALL_GAP_LOOKUPS {
            let remaining = &positions[examined_count..];
            let Some(&position) = remaining.first().filter(|_| unclaimed.len() < max_count) else {
                break;
            };
            let find_gap = move |State { machine, store }: &mut State| {
                (machine.find_gap(store, source, position), machine.get_header().height)
            };
            let (gap, applied_height) = self.sequencer.read_state(self.client, 4, find_gap).await?;
            let claimed_count = remaining.partition_point(|position| *position < gap.start);
            let open = remaining[claimed_count..].iter().take_while(|open| **open < gap.end);
            let previous_count = unclaimed.len();
            unclaimed.extend(open.take(max_count - previous_count));
            examined_count += claimed_count + unclaimed.len() - previous_count;
            height = if claimed_count > 0 { applied_height } else { height };
        }
        // To leave a position out is to acknowledge its claim.
        self.sequencer.wait_until_readable(height).await?;
        let next = (examined_count < positions.len()).then(|| positions[examined_count - 1]);
        Ok(CursorPage { items: unclaimed, next })
    }

    pub(super) async fn read_exits(
        &self,
        ReadExits { positions }: ReadExits,
    ) -> Result<Vec<CertifiedExit>, ApiError> {
        check_length("positions", positions.len(), MAX_PAGE_ITEMS)?;
        self.confirm_leadership().await?;
        let mut items = Vec::with_capacity(positions.len());
        for chunk in positions.chunks(MAX_TURN_LOOKUPS / 4).map(<[_]>::to_vec) {
            let located = self.sequencer.read_state(self.client, 4 * chunk.len(), move |state| {
                let locate_exit = |position: Position| {
                    let height = tables::find_exit_height(&state.store, position)?;
                    let first_position = tables::locate_epoch(&state.store, height).first_position;
                    Some((height, position.0.checked_sub(first_position.0)? as u32))
                };
                chunk.into_iter().map(locate_exit).collect::<Option<Vec<_>>>()
            });
            items.extend(located.await?.ok_or_else(|| {
                ApiError::new(ErrorCode::NotFound, "the chain has no exit at one of the positions")
            })?);
        }
        let exits =
            self.sequencer.read_items(self.client, &items, ArchivedEpoch::read_exit).await?;
        let (mut exits, mut certified) = (exits.into_iter(), Vec::with_capacity(items.len()));
        for group in items.chunk_by(|left, right| left.0 == right.0) {
            let height = group[0].0;
            self.sequencer.wait_until_readable(height).await?;
            let certificate = self.sequencer.read_certificate(self.client, height).await?;
            let (timestamp_ms, is_over_quota) =
                (certificate.header.timestamp_ms, certificate.inclusion.is_over_quota);
            let describe = |exit| CertifiedExit { exit, height, timestamp_ms, is_over_quota };
            certified.extend(exits.by_ref().take(group.len()).map(describe));
        }
        Ok(certified)
    }

    pub(super) async fn get_policy_holds(
        &self,
        GetPolicyHolds { exits }: GetPolicyHolds,
    ) -> Result<Vec<Option<PolicyHold>>, ApiError> {
        check_length("exits", exits.len(), MAX_PAGE_ITEMS)?;
        self.confirm_leadership().await?;
        self.confirm_token_listings(&exits).await?;
        let chain = &self.sequencer.chain;
        let registry = chain.context.registry.get();
        let current = self.sequencer.get_policy();
        let find_hold =
            |exit: &Exit| find_policy_hold(&current.policy, &registry, exit.source, &exit.payment);
        Ok(exits.iter().map(find_hold).collect())
    }
}
