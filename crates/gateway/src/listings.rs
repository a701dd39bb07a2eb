//! The paged calls that one chain answers: wallet history, certificates and the balance tree.

use buttonwood_api::field::{
    check_length, encode_field, parse_address, parse_chain, parse_optional_height,
};
use buttonwood_api::listing::{
    format_page_token, parse_entry_kind, parse_order, parse_page_size, parse_page_token,
};
use buttonwood_api::proto;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::listing::{EntryKind, GetBalanceTree, ListCertificates, ListHistory};
use buttonwood_protocol::{ChainId, TokenId};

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
        let call = ListHistory {
            wallet: parse_address("wallet", &request.wallet)?,
            kinds: kinds.filter(|kind| named.is_empty() || named.contains(kind)).collect(),
            order: parse_order(request.order)?,
            after: parse_page_token(&request.page_token)?,
            max_count: parse_page_size(request.page_size)?,
        };
        let page = self.call_chain(client, chain, call.max_count as usize, call).await?;
        Ok(proto::ListHistoryResponse {
            entries: page.entries.items.iter().map(Into::into).collect(),
            next_page_token: format_page_token(page.entries.next),
            height: Some(page.height.0),
        })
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
