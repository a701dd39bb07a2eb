//! Reads and sets a chain's claim policy, and reads its rules.

use buttonwood_api::field::{decode_field, encode_field};
use buttonwood_api::proto;
use buttonwood_messages::chain_rules::ChainRulesStatus;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, PolicyUpdate, VersionedPolicy, WalletMessage, WalletRequest};

use crate::Client;
use crate::failure::{accept_field, mark_undecided};
use crate::signing::{PreparedMessage, WalletSigner};

impl Client {
    /// No proof covers the result.
    pub async fn get_claim_policy(&self, chain: ChainId) -> Result<VersionedPolicy, ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetClaimPolicyRequest { chain: Some(chain.0) };
            let response = server.stub.get_claim_policy(request).await?.into_owned();
            accept_field(decode_field("encoded", &response.encoded))
        });
        call.await
    }

    /// Returns the token authority and the outflow limits. No proof covers the result.
    pub async fn get_chain_rules(&self, chain: ChainId) -> Result<ChainRulesStatus, ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetChainRulesRequest { chain: Some(chain.0) };
            accept_field(server.stub.get_chain_rules(request).await?.into_owned().try_into())
        });
        call.await
    }

    /// `next.version` must follow the current version. Repeating the latest update succeeds.
    pub async fn set_claim_policy(
        &self,
        token_authority: &dyn WalletSigner,
        chain: ChainId,
        next: VersionedPolicy,
    ) -> Result<(), ApiError> {
        let prepared = self.prepare_policy(token_authority, chain, next.clone())?;
        let signature = token_authority.sign_message(prepared.get_message()).await?;
        let signer = token_authority.get_wallet_key();
        self.send_policy_update(PolicyUpdate { signer, chain, next, signature }).await
    }

    /// Like [`Self::set_claim_policy`], but signs and sends nothing.
    pub fn prepare_policy(
        &self,
        token_authority: &dyn WalletSigner,
        chain: ChainId,
        next: VersionedPolicy,
    ) -> Result<PreparedMessage, ApiError> {
        let (network, signer) = (self.get_network_id(), token_authority.get_wallet_key());
        PreparedMessage::new(WalletMessage {
            network,
            signer,
            request: WalletRequest::Policy { chain, next },
        })
    }

    /// A chain does not record that it has refused a signer, so `PERMISSION_DENIED` is not final here.
    pub async fn submit_prepared_policy(&self, prepared: &PreparedMessage) -> Result<(), ApiError> {
        self.check_network(prepared)?;
        let result = self.send_policy_update(prepared.to_policy_update()?).await;
        result.map_err(|error| match error.code {
            ErrorCode::PermissionDenied => {
                let message = format!(
                    "{}; the update can still take effect if that wallet becomes the authority before \
                     another policy is set",
                    error.message
                );
                mark_undecided(ApiError { message, ..error })
            }
            _ => error,
        })
    }

    async fn send_policy_update(&self, update: PolicyUpdate) -> Result<(), ApiError> {
        let (chain, update) = (update.chain, &encode_field(&update));
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::SetClaimPolicyRequest { update: update.clone() };
            Ok(server.stub.set_claim_policy(request).await.map(drop)?)
        });
        call.await
    }
}
