//! Reads by wallet: its history, and the steps that find its unclaimed exits.

use std::ops::Range;
use std::sync::Arc;

use buttonwood_merkle::map::MapError;
use buttonwood_messages::chain::PolicyHold;
use buttonwood_messages::listing::{
    CertifiedExit, CursorPage, EntryId, EntryKind, FilterUnclaimed, GetPolicyHolds, HistoryPage,
    ListExitPositions, ListHistory, MAX_PAGE_ITEMS, MAX_PAGE_POSITIONS, Order, ReadExits,
};
use buttonwood_messages::{ApiError, ErrorCode, check_length};
use buttonwood_protocol::{ChainId, Exit, Gap, NullifierSet, Position};
use buttonwood_storage::{Direction, PostingMatches, StorageError};

use super::Call;
use crate::epoch_store::MAX_READ_LOOKUPS;
use crate::sequencer::find_policy_hold;
use crate::state::tables::{self, ViewedNodes};
use crate::state::{ChainMachine, ChainSnapshot, EntryLocation, ItemReader, report_read_failure};

/// One call runs at most this many searches of an index, each as a read of its own.
const MAX_CALL_SEARCHES: usize = 64;
/// One call looks up at most this many gaps. It thus examines every position of a full page.
const MAX_CALL_GAP_LOOKUPS: usize = 2 * MAX_PAGE_ITEMS;

fn report_unknown_position() -> ApiError {
    ApiError::new(ErrorCode::NotFound, "the chain has no exit at one of the positions")
}

/// Narrows `range` to what follows `item` in `direction`.
fn skip_through(range: &mut Range<u64>, direction: Direction, item: u64) {
    match direction {
        Direction::Ascending => range.start = item.saturating_add(1),
        Direction::Descending => range.end = range.end.min(item),
    }
}

/// Returns the first unclaimed ones of the ascending `positions`, and how many it has examined.
fn list_unclaimed(
    set: &mut NullifierSet,
    nodes: &ViewedNodes,
    source: ChainId,
    positions: &[Position],
    max_count: usize,
) -> Result<(Vec<Position>, usize), MapError> {
    let (mut unclaimed, mut examined_count) = (Vec::new(), 0);
    for _ in 0..MAX_CALL_GAP_LOOKUPS {
        let remaining = &positions[examined_count..];
        let Some(&position) = remaining.first().filter(|_| unclaimed.len() < max_count) else {
            break;
        };
        let gap = set.find_gap(source, position, nodes)?;
        let claimed_count = remaining.partition_point(|position| *position < gap.start);
        let open = remaining[claimed_count..].iter().take_while(|open| **open < gap.end);
        let previous_count = unclaimed.len();
        unclaimed.extend(open.take(max_count - previous_count));
        examined_count += claimed_count + unclaimed.len() - previous_count;
    }
    Ok((unclaimed, examined_count))
}

/// Sorts the positions that were added to `page`, and keeps the first `max_count`.
fn truncate_page(page: &mut CursorPage<Position, Position>, max_count: usize) {
    page.items.sort_unstable();
    if page.items.len() > max_count {
        page.items.truncate(max_count);
        page.next = page.items.last().copied();
    }
}

impl Call<'_> {
    pub(super) async fn list_history(&self, request: ListHistory) -> Result<HistoryPage, ApiError> {
        let ListHistory { wallet, kinds, order, after, max_count, reference } = request;
        check_length("entries", max_count as usize, MAX_PAGE_ITEMS)?;
        check_length("kinds", kinds.len(), EntryKind::ALL.len())?;
        self.confirm_recency().await?;
        let height = self.confirm_certified_height().await?;
        let direction = match order {
            Order::NewestFirst => Direction::Descending,
            Order::OldestFirst => Direction::Ascending,
        };
        let search = move |state: &ChainSnapshot, range, max_count| {
            state.wallet_index.search_entries(
                &state.view,
                (wallet, reference),
                &kinds,
                range,
                max_count,
            )
        };
        let range = (0..EntryLocation::compute_id_bound(height), direction);
        let matches =
            self.search_index(range, after.map(|id| id.0), max_count as usize, search).await?;

        let ids = Vec::from_iter(matches.items.into_iter().map(EntryId));
        let mut items = self.epochs.read_entries(self.client, &ids, None).await?;
        items.retain(|entry| {
            entry.kind != EntryKind::Received && entry.sender == wallet
                || entry.kind != EntryKind::Sent && entry.recipient == wallet
        });
        items.retain(|entry| reference.is_none() || entry.reference == reference);
        let entries = CursorPage { items, next: matches.stopped_at.map(EntryId) };
        Ok(HistoryPage { entries, height })
    }

    pub(super) async fn list_exit_positions(
        &self,
        ListExitPositions { destination, recipient, after }: ListExitPositions,
    ) -> Result<CursorPage<Position, Position>, ApiError> {
        self.confirm_recency().await?;
        self.confirm_certified_height().await?;
        let end = self.epochs.get_certification().get_certified_header().get_next_position();
        let search = move |state: &ChainSnapshot, range, max_count| {
            state.wallet_index.search_exits(&state.view, (destination, recipient), range, max_count)
        };
        let (range, after) = ((0..end.0, Direction::Ascending), after.map(|position| position.0));
        let matches = self.search_index(range, after, MAX_PAGE_POSITIONS, search).await?;
        let items = matches.items.into_iter().map(Position).collect();
        Ok(CursorPage { items, next: matches.stopped_at.map(Position) })
    }

    /// Repeats `search` until it has `max_count` items, or the range or the call's work is used up.
    pub(super) async fn search_index(
        &self,
        (mut range, direction): (Range<u64>, Direction),
        after: Option<u64>,
        max_count: usize,
        search: impl Fn(
            &ChainSnapshot,
            (Range<u64>, Direction),
            usize,
        ) -> Result<PostingMatches, StorageError>
        + Clone
        + Send
        + 'static,
    ) -> Result<PostingMatches, ApiError> {
        let mut found = PostingMatches { items: Vec::new(), stopped_at: after };
        for _ in 0..MAX_CALL_SEARCHES {
            found.stopped_at.inspect(|item| skip_through(&mut range, direction, *item));
            let (search, range) = (search.clone(), (range.clone(), direction));
            let count = max_count.max(1) - found.items.len();
            let read = move |state: &Arc<ChainSnapshot>| search(state, range, count);
            let matches =
                self.epochs.read_archived_snapshot(self.client, MAX_READ_LOOKUPS, read).await?;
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
        let max_count = max_count.max(1) as usize;
        let lookup_count = positions.len().min(MAX_CALL_GAP_LOOKUPS);
        let copied_positions = positions.clone();
        let copy_set = |machine: &mut ChainMachine| {
            (machine.copy_nullifiers(source, &copied_positions), machine.get_header().height)
        };
        let filtered = self.epochs.read_map(
            self.client,
            lookup_count,
            copy_set,
            move |(mut set, height), view| {
                let (mut items, examined_count) =
                    list_unclaimed(&mut set, &ViewedNodes(view), source, &positions, max_count)
                        .map_err(report_read_failure)?;
                let next =
                    (examined_count < positions.len()).then(|| positions[examined_count - 1]);
                let mut claimed = positions;
                claimed.truncate(examined_count);
                claimed.retain(|position| items.binary_search(position).is_err());
                let returns = tables::find_returns(view, source, &claimed);
                let mut returns = returns.map_err(report_read_failure)?.into_iter();
                // A caller takes a position that is left out as credited.
                items.extend(claimed.extract_if(.., |_| returns.next().flatten().is_some()));
                let mut page = CursorPage { items, next };
                truncate_page(&mut page, max_count);
                Ok((page, claimed, height))
            },
        );
        let (mut page, claimed, latest_height) = filtered.await?;
        // To leave a position out is to acknowledge its claim.
        if claimed.is_empty() || self.epochs.wait_until_readable(latest_height).await.is_ok() {
            return Ok(page);
        }
        // A stopped chain's latest epochs have no certificate, so their claims have credited nothing.
        let certified_height = self.confirm_certified_height().await?;
        for chunk in claimed.chunks(MAX_READ_LOOKUPS) {
            let positions = chunk.to_vec();
            let locations = self.epochs.read_snapshot(self.client, chunk.len(), move |state| {
                tables::find_claims(&state.view, source, &positions)
            });
            for (position, location) in chunk.iter().zip(locations.await?) {
                match location {
                    Some(claim) if claim.height > certified_height => page.items.push(*position),
                    Some(_) => {}
                    None => self.epochs.wait_until_readable(latest_height).await?,
                }
            }
        }
        truncate_page(&mut page, max_count);
        Ok(page)
    }

    pub(super) async fn read_exits(
        &self,
        ReadExits { positions }: ReadExits,
    ) -> Result<Vec<CertifiedExit>, ApiError> {
        check_length("positions", positions.len(), MAX_PAGE_ITEMS)?;
        self.confirm_leadership().await?;
        let mut items = Vec::with_capacity(positions.len());
        for chunk in positions.chunks(MAX_READ_LOOKUPS).map(<[_]>::to_vec) {
            let located = self.epochs.read_snapshot(self.client, chunk.len(), move |state| {
                let locate_exit = |position| {
                    let height = tables::find_exit_height(&state.view, position)?;
                    Ok(height.map(|height| (height, (height, position))))
                };
                chunk.into_iter().map(locate_exit).collect::<Result<Option<Vec<_>>, _>>()
            });
            items.extend(located.await?.ok_or_else(report_unknown_position)?);
        }
        let last_height = items.iter().map(|(height, _)| *height).max();
        self.epochs.wait_until_readable(last_height.unwrap_or_default()).await?;
        let read_exit = |epoch: &dyn ItemReader, (height, position): (_, Position)| {
            let index = position.0.checked_sub(epoch.get_first_position().0);
            let exit = epoch.read_exit(index.ok_or_else(report_unknown_position)? as u32)?;
            let (timestamp_ms, is_over_quota) = (epoch.get_timestamp_ms(), epoch.is_over_quota());
            let booked_at_ms = epoch.get_booking_time_ms();
            Ok(CertifiedExit { exit, height, timestamp_ms, booked_at_ms, is_over_quota })
        };
        self.epochs.read_items(self.client, &items, read_exit).await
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
        let mut holds = Vec::from_iter(exits.iter().map(find_hold));
        let certified_height = self.epochs.get_certified_height();
        let own_chain = chain.id;
        let returnable = exits
            .iter()
            .enumerate()
            .filter(|(_, it)| it.payment.terms.is_returnable() || it.source == own_chain);
        let keys = Vec::from_iter(returnable.map(|(index, it)| (index, (it.source, it.position))));
        for chunk in keys.chunks(MAX_READ_LOOKUPS) {
            let keys = chunk.to_vec();
            let heights = self.epochs.read_snapshot(self.client, chunk.len(), move |state| {
                let reads = keys.iter().map(|&(_, (source, position))| match source == own_chain {
                    true => {
                        Ok(tables::find_claim(&state.view, source, position)?.map(|it| it.height))
                    }
                    false => tables::RETURNED_CLAIMS.read(&state.view, &(source, position)),
                });
                reads.collect::<Result<Vec<_>, _>>()
            });
            for ((index, _), height) in chunk.iter().zip(heights.await?) {
                if height.is_some_and(|height| height <= certified_height) {
                    holds[*index] = Some(PolicyHold::Returned);
                }
            }
        }
        Ok(holds)
    }
}
