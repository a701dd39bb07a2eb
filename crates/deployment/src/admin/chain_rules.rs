//! Sets a chain's outflow limits, and replaces its token authority.

use buttonwood_messages::aggregator::GetNetworkStatus;
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::{
    Address, AuthorityReplacement, ChainId, OutflowLimit, RegistryChange, RegistryVersion,
    Signature, TokenId,
};

use super::RegistryAdmin;
use crate::DeploymentError;
use crate::retry::retry_until;

impl RegistryAdmin {
    /// `None` ends the limit.
    pub async fn set_outflow_limit(
        &mut self,
        chain: ChainId,
        token: TokenId,
        limit: Option<OutflowLimit>,
    ) -> Result<(), DeploymentError> {
        let change = RegistryChange::SetOutflowLimit { chain, token, limit };
        self.check_change(&change)?;
        let rules = self.registry.build_chain_rules(chain, self.registry.get_version());
        if rules.outflow_limits.get(&token) == limit.as_ref() {
            return Ok(());
        }
        self.submit_change(change).await
    }

    /// Without `chain_signature`, it signs with the chain's key in the deployment. A repeat then adds
    /// another version, because the registry does not show whether `authority` has been passed on since.
    pub async fn replace_token_authority(
        &mut self,
        chain: ChainId,
        authority: Address,
        chain_signature: Option<Signature>,
    ) -> Result<(), DeploymentError> {
        let replacement = AuthorityReplacement::new(&self.registry, chain, authority);
        let change = replacement.to_change(match chain_signature {
            Some(signature) => signature,
            None => self.deployment.sign_authority_replacement(&self.registry, replacement)?,
        });
        let rules = self.registry.build_chain_rules(chain, self.registry.get_version());
        let last_entry = rules.authority_replacement.and_then(|(version, _)| {
            self.registry.get_entries_after(RegistryVersion(version.0 - 1)).first()
        });
        if last_entry.is_some_and(|entry| entry.update.change == change) {
            return Ok(());
        }
        self.check_change(&change)?;
        self.submit_change(change).await
    }

    /// Returns once a certified header of `chain` has its latest rules. No later header can omit them.
    pub async fn wait_for_rules(&self, chain: ChainId) -> Result<(), DeploymentError> {
        let (version, aggregator) =
            (self.registry.get_rules_version(chain), &AggregatorClient::new(&self.endpoint));
        let condition = format!("a header of chain {chain} with registry version {version}");
        retry_until(self.compute_deadline(), condition, || async move {
            let status = aggregator.call(GetNetworkStatus).await.map_err(|it| it.to_string())?;
            let status = status.chains.get(chain.0 as usize).ok_or("the chain is unknown")?;
            match status.header.registry_version {
                found if found >= version => Ok(()),
                found => Err(format!("its certified header has version {found}")),
            }
        })
        .await
    }
}
