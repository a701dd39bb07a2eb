//! Paged reads: wallet history, unclaimed transfers, searches, certificates and the balance tree.
//!
//! Only certificates are verified. For a transfer's receipt, call `get_transfer_status`.

use buttonwood_api::field::{decode_field, describe_reference, require_field};
pub use buttonwood_api::listing::{TransferMatch, UnclaimedTransfer};
use buttonwood_api::listing::{describe_entry_kind, describe_order, format_checked_page_token};
use buttonwood_api::proto;
pub use buttonwood_messages::listing::{
    EntryKind, EpochSummary, HistoryEntry, MAX_PAGE_ITEMS, Order, TokenHolding,
};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Address, Amount, ChainId, Height, Reference, TokenId, TransferId};
use tokio::time::{Instant, sleep, timeout};

use crate::Client;
use crate::failure::{Failure, accept_field, check_match};
use crate::reads::parse_balance;
use crate::retry::RetryPolicy;

/// How often a page is requested while it lacks an `UNAVAILABLE` chain. A gateway waits 3 s for a
/// chain, so this covers an election, and a chain that stays down does not cost the whole deadline.
const MAX_PAGE_ATTEMPTS: usize = 3;

/// The default asks for the first 100 items.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageRequest {
    /// 1 to `MAX_PAGE_ITEMS`.
    pub size: Option<u32>,
    pub token: Option<String>,
}

impl PageRequest {
    /// Returns the request for the history that follows `entry`, in either order. It fails with
    /// `NotFound` if a recovery has discarded `entry`.
    pub fn after_entry(entry: &HistoryEntry) -> Self {
        Self { size: None, token: Some(format_checked_page_token(entry)) }
    }

    fn get_token(&self) -> String {
        self.token.clone().unwrap_or_default()
    }
}

/// A page may be short or empty. The listing is complete only when `next` is `None`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub next: Option<PageRequest>,
    /// The chains whose items are missing, in a listing over many chains.
    pub unanswered_chains: Vec<(ChainId, ApiError)>,
    /// Whether a search has left out chains because the API key is not for them.
    pub has_denied_chains: bool,
}

#[derive(Clone, Debug)]
pub struct HistoryQuery {
    pub chain: ChainId,
    pub wallet: Address,
    /// Empty asks for every kind.
    pub kinds: Vec<EntryKind>,
    pub order: Order,
    /// Lists only the entries with exactly this reference.
    pub reference: Option<Reference>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WalletRole {
    Sender,
    Recipient,
}

#[derive(Clone, Copy, Debug)]
pub struct UnclaimedQuery {
    /// The source of a sender's transfers, or the destination of a recipient's.
    pub chain: ChainId,
    pub wallet: Address,
    pub role: WalletRole,
    /// The chain at the transfers' other end. `None` asks for every chain.
    pub other_chain: Option<ChainId>,
}

fn parse_page<'a, M, T>(
    request: &PageRequest,
    items: &'a [M],
    parse_item: impl Fn(&'a M) -> Result<T, ApiError>,
    next_token: &str,
    unanswered_chains: &[proto::UnansweredChain],
) -> Result<Page<T>, Failure> {
    let token = Some(next_token.to_owned()).filter(|token| !token.is_empty());
    check_match(token.is_none() || token != request.token, "next_page_token")?;
    let parse_chain = |unanswered: &proto::UnansweredChain| {
        let chain = ChainId(require_field("chain", unanswered.chain)?);
        Ok((chain, (*unanswered.error).clone().into()))
    };
    Ok(Page {
        items: accept_field(items.iter().map(parse_item).collect())?,
        next: token.map(|token| PageRequest { size: request.size, token: Some(token) }),
        unanswered_chains: accept_field(unanswered_chains.iter().map(parse_chain).collect())?,
        has_denied_chains: false,
    })
}

impl Client {
    /// Returns the most complete page that `read_page` gave within `MAX_PAGE_ATTEMPTS` and the
    /// deadline. Each attempt moves `route` to the next server, because one may be partitioned.
    async fn retry_incomplete_page<T, F: Future<Output = Result<Page<T>, ApiError>>>(
        &self,
        route: Option<ChainId>,
        read_page: impl Fn() -> F,
    ) -> Result<Page<T>, ApiError> {
        let (policy, started_at) = (self.caller.policy, Instant::now());
        let pause = policy.max_backoff.min(RetryPolicy::FAILOVER_BACKOFF);
        let mut page = read_page().await?;
        for _ in 1..MAX_PAGE_ATTEMPTS {
            let remaining_time = policy.deadline.saturating_sub(started_at.elapsed());
            let mut errors = page.unanswered_chains.iter().map(|(_, error)| error.code);
            if remaining_time <= pause || !errors.any(|code| code == ErrorCode::Unavailable) {
                break;
            }
            let failure = Failure::new(ErrorCode::Unavailable, "the page is incomplete");
            self.caller.routes.record_failure(route, &self.caller.select_server(route), &failure);
            sleep(pause).await;
            match timeout(remaining_time - pause, read_page()).await {
                Ok(Ok(newer_page)) => {
                    page =
                        std::cmp::min_by_key(newer_page, page, |page| page.unanswered_chains.len())
                }
                _ => break,
            }
        }
        Ok(page)
    }

    /// Lists what a wallet has sent, received and minted on one chain, in certified epochs.
    pub async fn list_history(
        &self,
        query: &HistoryQuery,
        page: &PageRequest,
    ) -> Result<Page<HistoryEntry>, ApiError> {
        let call = self.caller.call(Some(query.chain), |server| async move {
            let request = proto::ListHistoryRequest {
                chain: Some(query.chain.0),
                wallet: query.wallet.to_string(),
                kinds: query.kinds.iter().copied().map(describe_entry_kind).collect(),
                order: describe_order(query.order),
                page_size: page.size,
                page_token: page.get_token(),
                reference: describe_reference(query.reference.as_ref()),
            };
            let mut response = server.stub.list_history(request).await?.into_owned();
            // A gateway of release 0.3.0 ignores the request's reference.
            if let Some(reference) = &query.reference {
                response.entries.retain(|entry| entry.reference == reference.as_str());
            }
            parse_page(page, &response.entries, TryInto::try_into, &response.next_page_token, &[])
        });
        call.await
    }

    /// Lists a sender's unclaimed transfers newest first, or a recipient's by source. It needs a
    /// gateway.
    pub async fn list_unclaimed_transfers(
        &self,
        query: UnclaimedQuery,
        page: &PageRequest,
    ) -> Result<Page<UnclaimedTransfer>, ApiError> {
        let read_page = || {
            self.caller.call(None, move |server| async move {
                let role = match query.role {
                    WalletRole::Sender => proto::WalletRole::WALLET_ROLE_SENDER,
                    WalletRole::Recipient => proto::WalletRole::WALLET_ROLE_RECIPIENT,
                };
                let request = proto::ListUnclaimedTransfersRequest {
                    chain: Some(query.chain.0),
                    wallet: query.wallet.to_string(),
                    role: role.into(),
                    other_chain: query.other_chain.map(|chain| chain.0),
                    page_size: page.size,
                    page_token: page.get_token(),
                };
                let proto::ListUnclaimedTransfersResponse {
                    transfers,
                    next_page_token,
                    unanswered_chains,
                } = server.stub.list_unclaimed_transfers(request).await?.into_owned();
                parse_page(
                    page,
                    &transfers,
                    TryInto::try_into,
                    &next_page_token,
                    &unanswered_chains,
                )
            })
        };
        self.retry_incomplete_page(None, read_page).await
    }

    /// Lists the senders that have used `transfer_id` on `source`, or with `None` on any chain.
    pub async fn find_transfers(
        &self,
        transfer_id: TransferId,
        source: Option<ChainId>,
        page: &PageRequest,
    ) -> Result<Page<TransferMatch>, ApiError> {
        let read_page = || {
            self.caller.call(source, move |server| async move {
                let request = proto::FindTransfersRequest {
                    transfer_id: transfer_id.to_string(),
                    source: source.map(|chain| chain.0),
                    page_size: page.size,
                    page_token: page.get_token(),
                };
                let proto::FindTransfersResponse {
                    matches,
                    next_page_token,
                    unanswered_chains,
                    has_denied_chains,
                } = server.stub.find_transfers(request).await?.into_owned();
                parse_page(page, &matches, TryInto::try_into, &next_page_token, &unanswered_chains)
                    .map(|page| Page { has_denied_chains, ..page })
            })
        };
        self.retry_incomplete_page(source, read_page).await
    }

    /// Lists the chains on which `wallet` has a balance or a history. It ignores `page.size`.
    pub async fn find_wallet(
        &self,
        wallet: Address,
        page: &PageRequest,
    ) -> Result<Page<ChainId>, ApiError> {
        let read_page = || {
            self.caller.call(None, move |server| async move {
                let request = proto::FindWalletRequest {
                    wallet: wallet.to_string(),
                    page_token: page.get_token(),
                    include_incoming: false,
                };
                let proto::FindWalletResponse {
                    chains,
                    next_page_token,
                    unanswered_chains,
                    has_denied_chains,
                    ..
                } = server.stub.find_wallet(request).await?.into_owned();
                let parse_chain = |chain: &u32| Ok(ChainId(*chain));
                parse_page(page, &chains, parse_chain, &next_page_token, &unanswered_chains)
                    .map(|page| Page { has_denied_chains, ..page })
            })
        };
        self.retry_incomplete_page(None, read_page).await
    }

    /// Returns 1 to `max_count` consecutive epochs, from `from_height` or else from the newest or
    /// oldest. It verifies their certificates.
    pub async fn list_certificates(
        &self,
        chain: ChainId,
        from_height: Option<Height>,
        order: Order,
        max_count: u32,
    ) -> Result<Vec<EpochSummary>, ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::ListCertificatesRequest {
                chain: Some(chain.0),
                from_height: from_height.map(|height| height.0),
                order: describe_order(order),
                page_size: Some(max_count),
            };
            let messages = server.stub.list_certificates(request).await?.into_owned().epochs;
            check_match(
                (1..=max_count as usize).contains(&messages.len()),
                "the number of epochs",
            )?;
            let mut height = from_height.or((order == Order::OldestFirst).then_some(Height(1)));
            let mut epochs = Vec::new();
            for message in messages {
                let certificate = decode_field("encoded_certificate", &message.encoded_certificate);
                let epoch = EpochSummary {
                    certificate: accept_field(certificate)?,
                    operation_count: message.operation_count.unwrap_or_default(),
                    witness_bytes: message.witness_bytes.unwrap_or_default(),
                };
                self.verify_certificate(&server, &epoch.certificate, chain, height).await?;
                let found = epoch.certificate.header.height;
                height = Some(match order {
                    Order::NewestFirst => Height(found.0.saturating_sub(1)),
                    Order::OldestFirst => found.next(),
                });
                epochs.push(epoch);
            }
            Ok(epochs)
        });
        call.await
    }

    /// Returns a page of the chain's balance tree in token order, and the height at which it held.
    pub async fn get_balance_tree(
        &self,
        chain: ChainId,
        page: &PageRequest,
    ) -> Result<(Page<TokenHolding>, Height), ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetBalanceTreeRequest {
                chain: Some(chain.0),
                page_size: page.size,
                page_token: page.get_token(),
            };
            let proto::GetBalanceTreeResponse { entries, next_page_token, height, .. } =
                server.stub.get_balance_tree(request).await?.into_owned();
            let height = Height(accept_field(require_field("height", height))?);
            Ok((parse_page(page, &entries, TryInto::try_into, &next_page_token, &[])?, height))
        });
        call.await
    }

    /// Returns a page of the wallet's nonzero balances in token order, and the height at which it held.
    pub async fn list_balances(
        &self,
        chain: ChainId,
        wallet: Address,
        page: &PageRequest,
    ) -> Result<(Page<(TokenId, Amount)>, Height), ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::ListBalancesRequest {
                chain: Some(chain.0),
                wallet: wallet.to_string(),
                page_size: page.size,
                page_token: page.get_token(),
            };
            let proto::ListBalancesResponse { balances, next_page_token, height } =
                server.stub.list_balances(request).await?.into_owned();
            let height = Height(accept_field(require_field("height", height))?);
            Ok((parse_page(page, &balances, parse_balance, &next_page_token, &[])?, height))
        });
        call.await
    }
}
