//! The paged calls that one chain answers: wallet history, certificates and the balance tree.

use buttonwood_api::field::{
    check_length, encode_field, parse_address, parse_chain, parse_optional_height, parse_reference,
};
use buttonwood_api::listing::{
    HistoryAnchor, format_checked_page_token, format_page_token, parse_entry_kind,
    parse_history_token, parse_order, parse_page_size, parse_page_token,
};
use buttonwood_api::proto;
use buttonwood_messages::chain::{ClientId, GetCertificate};
use buttonwood_messages::listing::{
    EntryId, EntryKind, GetBalanceTree, ListCertificates, ListHistory, Order,
};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Address, ChainId, Height, TokenId};

use crate::gateway::{CallResult, Gateway};

/// Far more than there are kinds, because a request may repeat one.
const MAX_REQUEST_KINDS: usize = 100;

impl Gateway {
    pub async fn list_history(
        &self,
        client: ClientId,
        request: proto::ListHistoryRequest,
    ) -> CallResult<proto::ListHistoryResponse> {
        let chain = parse_chain("chain", request.chain)?;
        check_length("kinds", request.kinds.len(), MAX_REQUEST_KINDS)?;
        let named = request.kinds.iter().map(|kind| parse_entry_kind("kinds", *kind));
        let named = named.collect::<Result<Vec<_>, _>>()?;
        let kinds = EntryKind::ALL.into_iter();
        let wallet = parse_address("wallet", &request.wallet)?;
        let (after, anchor) = parse_history_token(&request.page_token)?;
        let order = parse_order(request.order)?;
        let call = ListHistory {
            wallet,
            kinds: kinds.filter(|kind| named.is_empty() || named.contains(kind)).collect(),
            order,
            after,
            max_count: parse_page_size(request.page_size)?,
            reference: parse_reference("reference", &request.reference)?,
        };
        let page = self.call_chain(client, chain, call.max_count as usize, call).await?;
        let next_page_token = match (page.entries.next, page.entries.items.last()) {
            (None, _) => String::new(),
            (Some(id), Some(last)) if id == last.id => format_checked_page_token(last),
            (Some(id), _) => {
                let anchor = self.fetch_epoch_anchor(client, chain, page.height).await?;
                format_page_token(Some((id, anchor)))
            }
        };
        // Every recovery retires a key of the aggregator.
        let may_have_recovered = || self.backend.get_registry().iterate_retirements().count() > 0;
        // After the page's read, so that no recovery can fall between the check and that read.
        if let Some(id) = after
            && (anchor.is_some() || order == Order::OldestFirst && may_have_recovered())
        {
            self.check_history_token(client, chain, wallet, (id, anchor), page.height).await?;
        }
        Ok(proto::ListHistoryResponse {
            entries: page.entries.items.iter().map(Into::into).collect(),
            next_page_token,
            height: Some(page.height.0),
        })
    }

    async fn fetch_epoch_anchor(
        &self,
        client: ClientId,
        chain: ChainId,
        height: Height,
    ) -> CallResult<HistoryAnchor> {
        let call = GetCertificate { height: Some(height) };
        let certificate = self.call_chain(client, chain, 1, call).await?;
        Ok(HistoryAnchor::Epoch { height, header_hash: certificate.header.compute_hash() })
    }

    /// Fails for an epoch from after a recovery, because the lost history may have issued the same 8-byte tokens.
    async fn check_precedes_recoveries(
        &self,
        client: ClientId,
        chain: ChainId,
        height: Height,
    ) -> CallResult<()> {
        let fetch_loss = async { self.backend.fetch_first_loss().await };
        let Some(loss) = self.loss_fetches.run_fetch(fetch_loss).await? else { return Ok(()) };
        let call = GetCertificate { height: Some(height) };
        let certificate = self.call_chain(client, chain, 1, call).await?;
        if certificate.header.registry_version < loss.registry_version {
            return Ok(());
        }
        let message = format!(
            "page_token has 8 bytes, and names height {height} of chain {chain}, which a recovery \
             may have used again; pass the entry's checked_page_token, as clients from release \
             0.3.0 on do, or list the history again"
        );
        Err(ApiError::new(ErrorCode::NotFound, message).into())
    }

    /// Fails with `NotFound` unless the chain holds `anchor`, or without one, an entry `id` of `wallet` that
    /// no recovery can have replaced.
    async fn check_history_token(
        &self,
        client: ClientId,
        chain: ChainId,
        wallet: Address,
        (id, anchor): (EntryId, Option<HistoryAnchor>),
        certified_height: Height,
    ) -> CallResult<()> {
        let is_valid = if let Some(HistoryAnchor::Epoch { height, .. }) = anchor {
            height <= certified_height
                && anchor == Some(self.fetch_epoch_anchor(client, chain, height).await?)
        } else {
            let (kinds, after) = (EntryKind::ALL.into(), id.0.checked_sub(1).map(EntryId));
            let call = ListHistory {
                wallet,
                kinds,
                order: Order::OldestFirst,
                after,
                max_count: 1,
                reference: None,
            };
            let page = self.call_chain(client, chain, 1, call).await?;
            match (page.entries.items.first().filter(|entry| entry.id == id), anchor) {
                (None, _) => false,
                (Some(entry), Some(anchor)) => anchor == HistoryAnchor::from_entry(entry),
                (Some(entry), None) => {
                    return self.check_precedes_recoveries(client, chain, entry.height).await;
                }
            }
        };
        if is_valid {
            return Ok(());
        }
        let message = format!(
            "page_token is not in the history of wallet {wallet} on chain {chain}: a recovery has \
             discarded its epoch, or it is of another listing; list the history again"
        );
        Err(ApiError::new(ErrorCode::NotFound, message).into())
    }

    pub async fn list_certificates(
        &self,
        client: ClientId,
        request: proto::ListCertificatesRequest,
    ) -> CallResult<proto::ListCertificatesResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let call = ListCertificates {
            from_height: parse_optional_height("from_height", request.from_height)?,
            order: parse_order(request.order)?,
            max_count: parse_page_size(request.page_size)?,
        };
        let page = self.call_chain(client, chain, call.max_count as usize, call).await?;
        let epochs = page.items.iter().map(|epoch| proto::EpochSummary {
            encoded_certificate: encode_field(&epoch.certificate),
            certificate: proto::Certificate::from(&*epoch.certificate).into(),
            operation_count: Some(epoch.operation_count),
            witness_bytes: Some(epoch.witness_bytes),
        });
        Ok(proto::ListCertificatesResponse {
            epochs: epochs.collect(),
            next_height: page.next.map(|height| height.0),
        })
    }

    pub async fn get_balance_tree(
        &self,
        client: ClientId,
        request: proto::GetBalanceTreeRequest,
    ) -> CallResult<proto::GetBalanceTreeResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let first_token = TokenId { issuer: ChainId(0), index: 0 };
        let call = GetBalanceTree {
            from_token: parse_page_token(&request.page_token)?.unwrap_or(first_token),
            max_count: parse_page_size(request.page_size)?,
        };
        let page = self.call_chain(client, chain, call.max_count as usize, call).await?;
        Ok(proto::GetBalanceTreeResponse::new(&page))
    }
}
