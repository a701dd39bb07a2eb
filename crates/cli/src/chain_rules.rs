//! The commands that show and change a chain's outflow limits and token authority.

use buttonwood_client::ErrorCode;
use buttonwood_deployment::RegistryAdmin;
use buttonwood_input::{format_amount, format_token, parse_amount, parse_token};
use buttonwood_protocol::{
    Action, Address, Amount, AuthorityReplacement, ChainId, OutflowLimit, Registry, Signature,
    TokenId,
};
use clap::Args;
use serde_json::{Value, json};

use crate::arguments::{GlobalOptions, parse_address};
use crate::connection::{confirm_registry, connect, open_deployment};
use crate::devnet::Devnet;
use crate::failure::Failure;
use crate::output::print_notice;
use crate::signer::{Signer, SignerArguments};

#[derive(Args)]
pub struct OutflowLimitArguments {
    pub chain: ChainId,
    /// A listed symbol, or ISSUER:INDEX
    token: String,
    /// The most that can leave at once, such as 1000000 or 500base
    #[arg(long, value_name = "AMOUNT", required_unless_present = "remove")]
    capacity: Option<String>,
    /// How much of the capacity comes back each second
    #[arg(long, value_name = "AMOUNT", required_unless_present = "remove")]
    refill_per_second: Option<String>,
    /// End the limit
    #[arg(long, conflicts_with_all = ["capacity", "refill_per_second"])]
    remove: bool,
}

#[derive(Args)]
pub struct AuthorityArguments {
    pub chain: ChainId,
    /// The next token authority
    #[arg(value_name = "ADDRESS", value_parser = parse_address)]
    authority: Address,
}

fn describe_limit(token: TokenId, limit: OutflowLimit, registry: &Registry) -> Value {
    json!({
        "token": format_token(token, registry),
        "capacity": format_amount(limit.capacity, token, registry),
        "refill_per_second": format_amount(limit.refill_per_second, token, registry),
    })
}

/// Lists every chain's limits in the latest version.
pub fn describe_outflow_limits(registry: &Registry) -> Vec<Value> {
    let chains = (0..registry.get_chain_count()).map(ChainId);
    Vec::from_iter(chains.flat_map(|chain| {
        let limits = registry.build_chain_rules(chain, registry.get_version()).outflow_limits;
        limits.into_iter().map(move |(token, limit)| {
            let mut row = describe_limit(token, limit, registry);
            row["chain"] = chain.0.into();
            row
        })
    }))
}

pub async fn show_rules(chain: ChainId, options: &GlobalOptions) -> Result<Value, Failure> {
    let client = connect(options).await?;
    let (status, registry) = (client.get_chain_rules(chain).await?, client.get_registry());
    let limits = status.outflow_limits.iter().map(|outflow| {
        let mut row = describe_limit(outflow.token, outflow.limit, &registry);
        row["available"] = format_amount(outflow.available, outflow.token, &registry).into();
        row
    });
    let rules_version = registry.get_rules_version(chain);
    if rules_version > status.registry_version {
        print_notice(&format!("chain {chain} has yet to adopt registry version {rules_version}"));
    }
    Ok(json!({
        "chain": chain.0,
        "height": status.height.0,
        "registry_version": status.registry_version.0,
        "token_authority": status.token_authority.to_string(),
        "outflow_limits": Vec::from_iter(limits),
    }))
}

pub async fn set_token_authority(
    arguments: &SignerArguments,
    authority: Address,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let (signer, action) =
        (Signer::open(arguments, options).await?, Action::SetTokenAuthority { authority });
    let add_details = |mut report: Value| {
        report["token_authority"] = authority.to_string().into();
        report
    };
    signer.run_local_action(arguments, action, add_details).await
}

pub async fn set_outflow_limit(
    admin: &mut RegistryAdmin,
    arguments: OutflowLimitArguments,
) -> Result<Value, Failure> {
    let OutflowLimitArguments { chain, token, capacity, refill_per_second, .. } = arguments;
    let registry = admin.get_registry();
    let token = parse_token(&token, registry)?;
    let parse_option = |text: Option<String>| -> Result<Option<Amount>, Failure> {
        Ok(text.map(|text| parse_amount(&text, token, registry)).transpose()?)
    };
    let limit = parse_option(capacity)?.zip(parse_option(refill_per_second)?);
    let limit =
        limit.map(|(capacity, refill_per_second)| OutflowLimit { capacity, refill_per_second });
    let mut report = limit.map_or_else(
        || json!({ "token": format_token(token, registry) }),
        |limit| describe_limit(token, limit, registry),
    );
    report["chain"] = chain.0.into();
    admin.set_outflow_limit(chain, token, limit).await.map_err(Failure::from_admin_error)?;
    Ok(report)
}

pub async fn replace_token_authority(
    admin: &mut RegistryAdmin,
    AuthorityArguments { chain, authority }: AuthorityArguments,
    chain_signature: Option<Signature>,
) -> Result<Value, Failure> {
    let result = admin.replace_token_authority(chain, authority, chain_signature).await;
    result.map_err(Failure::from_admin_error)?;
    Ok(json!({ "chain": chain.0, "token_authority": authority.to_string() }))
}

/// Adds to the `report` of a change whether the chain is bound by it. Only a paused chain is not awaited.
pub async fn wait_for_rules(
    admin: &RegistryAdmin,
    chain: ChainId,
    mut report: Value,
) -> Result<Value, Failure> {
    let note = "the change is in the registry, but binds the chain only from its first certified \
                header with that version";
    report["is_binding"] = false.into();
    if admin.get_registry().get_chain(chain).is_some_and(|record| !record.is_active) {
        print_notice(&format!("chain {chain} is paused; {note}"));
        return Ok(report);
    }
    if let Err(error) = admin.wait_for_rules(chain).await {
        return Err(Failure::from_admin_error(error).with_note(note).with_partial_report(report));
    }
    report["is_binding"] = true.into();
    Ok(report)
}

pub async fn sign_token_authority(
    AuthorityArguments { chain, authority }: AuthorityArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let deployment = open_deployment(options, Devnet::open)?;
    let registry = confirm_registry(&connect(options).await?).await?;
    if !registry.is_chain_upgraded(chain) {
        let message = format!("chain {chain} is not in the registry with protocol version 2");
        return Err(Failure::from_code(ErrorCode::UpgradeRequired, message));
    }
    let replacement = AuthorityReplacement::new(&registry, chain, authority);
    let signature = deployment.sign_authority_replacement(&registry, replacement);
    Ok(json!({
        "chain": chain.0,
        "token_authority": authority.to_string(),
        "registry_version": replacement.version.0,
        "chain_signature": signature.map_err(Failure::from_admin_error)?.to_string(),
    }))
}
