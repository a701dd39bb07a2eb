//! Lists tokens.

use std::time::Duration;

use buttonwood_messages::chain::{ChainReply, ChainService, ClientId, ClientRequest};
use buttonwood_messages::listing::GetBalanceTree;
use buttonwood_protocol::{GroupId, RegistryChange, TokenId, TokenListing};
use buttonwood_transport::GroupClient;

use super::RegistryAdmin;
use crate::DeploymentError;
use crate::error::refuse_change;
use crate::retry::retry_until;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

impl RegistryAdmin {
    /// A listing is permanent, so unless `is_forced` the issuer must confirm that the token exists.
    pub async fn list_token(
        &mut self,
        listing: TokenListing,
        is_forced: bool,
    ) -> Result<(), DeploymentError> {
        let token = listing.token;
        if self.registry.get_token_listing(token) == Some(&listing) {
            return Ok(());
        }
        let change = RegistryChange::ListToken(listing);
        self.check_change(&change)?;
        if !is_forced {
            self.check_token_exists(token).await?;
        }
        self.submit_change(change).await
    }

    async fn check_token_exists(&self, token: TokenId) -> Result<(), DeploymentError> {
        let issuer = token.issuer;
        let refuse_listing = |cause: &str| {
            Err(refuse_change(format!(
                "chain {issuer} {cause} token {token}, and a listing is permanent; --force lists \
                 it unchecked"
            )))
        };
        if self.registry.lacks_replicas(issuer) {
            return refuse_listing("has no replica that could confirm");
        }
        let client = &GroupClient::<ChainService>::new(&self.endpoint, GroupId::Chain(issuer));
        let request = GetBalanceTree { from_token: token, max_count: 1 }.into();
        let request = &ClientRequest { client: ClientId(0), request };
        let condition = format!("chain {issuer} to confirm token {token}");
        let page = retry_until(self.compute_deadline(), condition, || async move {
            match client.call(request, CALL_TIMEOUT).await.map_err(|error| error.to_string())? {
                Ok(ChainReply::GetBalanceTree(page)) => Ok(page),
                Ok(_) => Err("the reply does not match the request".to_owned()),
                Err(error) => Err(error.to_string()),
            }
        });
        match page.await?.holdings.items.first() {
            Some(holding) if holding.token == token && holding.supply.is_some() => Ok(()),
            _ => refuse_listing("has not created"),
        }
    }
}
