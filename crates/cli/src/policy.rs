//! `policy show` and `policy set`.

use std::collections::BTreeSet;

use buttonwood_client::listings::PageRequest;
use buttonwood_client::{ApiError, Client, ErrorCode};
use buttonwood_input::{format_token, parse_amount, parse_token, refuse_value};
use buttonwood_protocol::{ChainId, ClaimPolicy, Registry, TokenId, VersionedPolicy};
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::connection::{confirm_registry, connect};
use crate::failure::Failure;
use crate::output::print_notice;
use crate::signing::{KeyArguments, create_prepared_file};
use crate::views::add_amount;

#[derive(Subcommand)]
pub enum PolicyCommand {
    /// Print a chain's accepted tokens, blocked sources and minimum amounts
    Show {
        #[arg(long, env = "BUTTONWOOD_CHAIN")]
        chain: ChainId,
    },
    /// Change parts of a chain's policy, as its token authority; safe to repeat
    Set {
        #[arg(long, env = "BUTTONWOOD_CHAIN")]
        chain: ChainId,
        #[command(flatten)]
        key: Box<KeyArguments>,
        #[command(flatten)]
        changes: PolicyChanges,
    },
}

#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct PolicyChanges {
    /// Refuse the exits of these chains
    #[arg(long, value_name = "CHAIN", value_delimiter = ',')]
    block: Vec<ChainId>,
    /// Accept the exits of these chains again
    #[arg(long, value_name = "CHAIN", value_delimiter = ',')]
    unblock: Vec<ChainId>,
    /// Accept these tokens too; later listings in the registry then no longer apply
    #[arg(long, value_name = "TOKEN", value_delimiter = ',')]
    accept: Vec<String>,
    /// Refuse these tokens; later listings in the registry then no longer apply
    #[arg(long, value_name = "TOKEN", value_delimiter = ',')]
    refuse: Vec<String>,
    /// Accept exactly the tokens that the registry lists, now and later
    #[arg(long, conflicts_with_all = ["accept", "refuse"])]
    accept_listed: bool,
    /// Smaller exits of the token need a manual claim; 0base removes the minimum
    #[arg(long, value_name = "TOKEN=AMOUNT")]
    minimum: Vec<String>,
}

impl PolicyChanges {
    /// Chains and listings are never removed, so most changes work while the aggregator is down.
    fn needs_latest_registry(&self, policy: &ClaimPolicy, registry: &Registry) -> bool {
        let changed_tokens = self.accept.iter().chain(&self.refuse).map(String::as_str);
        let copies_listed = policy.accepted_tokens.is_none() && changed_tokens.clone().count() > 0;
        let minimum_tokens = self.minimum.iter().filter_map(|text| Some(text.split_once('=')?.0));
        let is_listed = |text| {
            parse_token(text, registry).is_ok_and(|id| registry.get_token_listing(id).is_some())
        };
        copies_listed
            || !changed_tokens.chain(minimum_tokens).all(is_listed)
            || self.block.iter().chain(&self.unblock).any(|id| registry.get_chain(*id).is_none())
    }

    /// Returns the tokens that the changes name and `policy` did not.
    fn apply_to(
        &self,
        chain: ChainId,
        policy: &mut ClaimPolicy,
        registry: &Registry,
    ) -> Result<BTreeSet<TokenId>, ApiError> {
        for source in self.block.iter().chain(&self.unblock) {
            if registry.get_chain(*source).is_none() {
                let message = format!("chain {source} is not in the registry");
                return Err(ApiError::new(ErrorCode::UnknownChain, message));
            }
        }
        if self.block.contains(&chain) {
            return Err(refuse_value("--block", &chain.to_string(), "is the policy's own chain"));
        }
        if let Some(source) = self.block.iter().find(|source| self.unblock.contains(source)) {
            return Err(refuse_value("chain", &source.to_string(), "is blocked and unblocked"));
        }
        policy.blocked_sources.extend(&self.block);
        policy.blocked_sources.retain(|source| !self.unblock.contains(source));

        let parse_tokens = |texts: &[String]| -> Result<Vec<_>, ApiError> {
            texts.iter().map(|text| parse_token(text, registry)).collect()
        };
        let (accepted, refused) = (parse_tokens(&self.accept)?, parse_tokens(&self.refuse)?);
        if let Some(token) = accepted.iter().find(|token| refused.contains(token)) {
            return Err(refuse_value("token", &token.to_string(), "is accepted and refused"));
        }
        let mut old_tokens = policy.accepted_tokens.clone().unwrap_or_default();
        old_tokens.extend(policy.minimum_amounts.keys());
        let mut named_tokens = BTreeSet::from_iter(accepted.iter().chain(&refused).copied());
        if self.accept_listed {
            policy.accepted_tokens = None;
        } else if !accepted.is_empty() || !refused.is_empty() {
            let copy_listed = || registry.get_listed_tokens().clone();
            let tokens = policy.accepted_tokens.get_or_insert_with(copy_listed);
            tokens.extend(accepted);
            tokens.retain(|token| !refused.contains(token));
        }

        let mut minimum_tokens = BTreeSet::new();
        for text in &self.minimum {
            let refuse_format = || refuse_value("minimum", text, "is not TOKEN=AMOUNT");
            let (token, amount) = text.split_once('=').ok_or_else(refuse_format)?;
            let token = parse_token(token, registry)?;
            if !minimum_tokens.insert(token) {
                return Err(refuse_value("minimum", text, "is the second for its token"));
            }
            named_tokens.insert(token);
            policy.minimum_amounts.insert(token, parse_amount(amount, token, registry)?);
        }
        policy.minimum_amounts.retain(|_, amount| amount.0 > 1);
        Ok(&named_tokens - &old_tokens)
    }
}

/// The issuer confirms a token that is not listed, unless it runs other software or the API key is not for it.
async fn check_token_exists(client: &Client, token: TokenId) -> Result<(), ApiError> {
    let (registry, issuer) = (client.get_registry(), token.issuer);
    if registry.get_token_listing(token).is_some() || registry.lacks_replicas(issuer) {
        return Ok(());
    }
    let mut next_page = Some(PageRequest::default());
    while let Some(request) = next_page {
        let (page, _) = match client.get_balance_tree(issuer, &request).await {
            Err(error) if error.code == ErrorCode::AccessDenied => {
                print_notice(&format!(
                    "the API key is not for chain {issuer}, so token {token} was not looked up"
                ));
                return Ok(());
            }
            result => result?,
        };
        if page.items.iter().any(|holding| holding.token == token && holding.supply.is_some()) {
            return Ok(());
        }
        next_page = page.next;
    }
    let message = format!("chain {issuer} has not created token {token}");
    Err(ApiError::new(ErrorCode::UnknownToken, message))
}

pub async fn run_command(
    command: PolicyCommand,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let client = connect(options).await?;
    let (PolicyCommand::Show { chain } | PolicyCommand::Set { chain, .. }) = command;
    let mut current = client.get_claim_policy(chain).await?;
    let needs_latest_registry = match &command {
        PolicyCommand::Show { .. } => current.policy.accepted_tokens.is_none(),
        PolicyCommand::Set { changes, .. } => {
            changes.needs_latest_registry(&current.policy, &client.get_registry())
        }
    };
    let registry = match needs_latest_registry {
        true => confirm_registry(&client).await.map_err(|failure| {
            failure.with_partial_report(describe_policy(chain, &current, &client.get_registry()))
        })?,
        false => client.get_registry(),
    };
    if let PolicyCommand::Set { key, changes, .. } = command {
        let wallet = key.open_wallet(false, options)?;
        let mut policy = current.policy.clone();
        for token in changes.apply_to(chain, &mut policy, &registry)? {
            check_token_exists(&client, token).await?;
        }
        // A file is written even without a change, because the command's user expects one.
        if policy != current.policy || key.prepare.is_some() {
            current = VersionedPolicy::new(current.version.saturating_add(1), policy);
            if let Some(path) = &key.prepare {
                return create_prepared_file(
                    path,
                    &client.prepare_policy(&*wallet, chain, current)?,
                );
            }
            client.set_claim_policy(&*wallet, chain, current.clone()).await?;
        }
    }
    Ok(describe_policy(chain, &current, &registry))
}

pub fn describe_policy(chain: ChainId, current: &VersionedPolicy, registry: &Registry) -> Value {
    let policy = &current.policy;
    let tokens = policy.accepted_tokens.as_ref().unwrap_or(registry.get_listed_tokens()).iter();
    let minimums = policy.minimum_amounts.iter();
    let minimums = minimums.map(|(token, amount)| add_amount(json!({}), *token, *amount, registry));
    json!({
        "chain": chain.0,
        "version": current.version,
        "blocked_sources": Vec::from_iter(policy.blocked_sources.iter().map(|source| source.0)),
        "accepts_listed_tokens": policy.accepted_tokens.is_none(),
        "accepted_tokens": Vec::from_iter(tokens.map(|token| format_token(*token, registry))),
        "minimum_amounts": Vec::from_iter(minimums),
    })
}
