//! The list of commands, and the global options. Each command's own options are beside its code.
//! Doc comments here are the `--help` text.

use std::path::{Path, PathBuf};
use std::time::Duration;

use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_protocol::{Address, NetworkId, TransferId};
use clap::{Args, Parser, Subcommand, value_parser};

const MAX_TIMEOUT_SECONDS: u64 = 24 * 60 * 60;

/// Settles transfers between chains.
#[derive(Parser)]
#[command(name = "buttonwood", version)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub options: GlobalOptions,
}

#[derive(Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Print each result, or the error, as one line of JSON on standard output
    #[arg(long, global = true)]
    pub json: bool,
    /// A gateway or chain replica; repeat it for fallbacks [default: the gateways of
    /// --deployment or the devnet]
    #[arg(long, global = true, env = "BUTTONWOOD_URL", value_delimiter = ',')]
    pub url: Vec<String>,
    /// The PEM certificates that an https URL must chain to [default: the system's]
    #[arg(long, global = true, env = "BUTTONWOOD_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
    /// A file that holds the API key, for gateways that need one [default: $BUTTONWOOD_API_KEY]
    #[arg(long, global = true, env = "BUTTONWOOD_API_KEY_FILE", value_name = "FILE")]
    pub api_key_file: Option<PathBuf>,
    /// The devnet's directory [default: .devnet]
    #[arg(long, global = true, env = "BUTTONWOOD_DEVNET", value_name = "DIRECTORY")]
    pub devnet: Option<PathBuf>,
    /// An operator's or a member's directory, used instead of the devnet [default for `deploy`:
    /// deployment; for `member`: member]
    #[arg(long, global = true, env = "BUTTONWOOD_DEPLOYMENT", value_name = "DIRECTORY")]
    pub deployment: Option<PathBuf>,
    /// Refuse a server or an export of any other network; a --url on another machine needs it
    #[arg(long, global = true, env = "BUTTONWOOD_NETWORK", value_name = "NETWORK_ID")]
    pub network: Option<NetworkId>,
    /// How long each request is retried
    #[arg(long, global = true, default_value_t = 60)]
    #[arg(value_parser = value_parser!(u64).range(1..=MAX_TIMEOUT_SECONDS))]
    timeout_seconds: u64,
}

impl GlobalOptions {
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_seconds)
    }

    pub fn get_devnet_directory(&self) -> &Path {
        self.devnet.as_deref().unwrap_or(Path::new(".devnet"))
    }
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a small cluster, settle transfers through a failover, audit it and clean up
    Demo,
    /// Run a persistent local network with funded wallets
    #[command(subcommand)]
    Devnet(crate::devnet::DevnetCommand),
    /// Create, initialize and repair a network on several hosts
    Deploy(crate::deploy::DeployArguments),
    /// Run one host's nodes
    #[command(subcommand)]
    Host(crate::host::HostCommand),
    #[command(flatten)]
    Wallet(crate::wallet::WalletCommand),
    /// Pay wallets on this chain or others, or the rows of a file, and wait for the credits
    #[command(visible_alias = "withdraw")]
    Transfer(Box<crate::transfer::TransferArguments>),
    /// Show, sign and submit a message that a command has written with --prepare
    #[command(subcommand)]
    Prepared(crate::signing::prepared::PreparedCommand),
    /// List, create or mint tokens, and show a chain's token authority and outflow limits
    #[command(subcommand)]
    Token(crate::tokens::TokenCommand),
    /// Show or set which exits a chain claims
    #[command(subcommand)]
    Policy(crate::policy::PolicyCommand),
    /// Show or set which wallets of a chain are open or blocked
    #[command(subcommand)]
    WalletState(crate::wallet_states::WalletStateCommand),
    #[command(flatten)]
    Claim(crate::claims::ClaimCommand),
    #[command(flatten)]
    Query(crate::queries::QueryCommand),
    #[command(flatten)]
    Listing(crate::listings::ListingCommand),
    /// Print a wallet's or a chain's balances and entries in a period, as CSV, JSON or camt.053
    Statement(crate::statement::StatementArguments),
    /// Print which chains are behind, over quota, paused or refused, and why
    Status(crate::status::StatusArguments),
    /// Follow a chain's certified exits, credits or deposits
    Stream(crate::stream::StreamArguments),
    #[command(flatten)]
    Audit(crate::audit::AuditCommand),
    /// Move every wallet of a draining chain to its successor, as the chain's token authority
    Sweep(crate::sweep::SweepArguments),
    #[command(flatten)]
    Retirement(crate::retirement::RetirementCommand),
    /// Verify the gateways' self-signed certificates from the network id, and print them as a CA file
    TlsCertificates,
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Change the registry of a running network: chains, quotas, tokens, checkers and keys
    Operator(crate::operator::OperatorArguments),
    /// Join a running network with a new chain
    Member(crate::member::MemberArguments),
    /// Give a chain's, a checker's or the aggregator's nodes their next signing key
    AddKey(crate::operator::AddKeyArguments),
    /// Print a new API key for a chain's clients or an auditor, and add its hash to the gateways' file
    AddApiKey(crate::api_keys::AddApiKeyArguments),
    /// Consent with a chain's key to `operator replace-token-authority` as the registry's next change
    SignTokenAuthority(crate::chain_rules::AuthorityArguments),
    #[command(flatten)]
    Backup(crate::backup::BackupCommand),
    /// Write a backup at the certified header of a chain that has lost all three replicas
    Rebuild(crate::recovery::RebuildArguments),
    /// Run one node
    Node {
        /// The node's TOML file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Where the node writes its state [default: the file's directory]
        #[arg(long, value_name = "DIRECTORY")]
        state_directory: Option<PathBuf>,
        /// Exit when the parent process dies or closes standard input, which must be a pipe
        #[arg(long)]
        exit_with_parent: bool,
    },
}

pub fn parse_address(text: &str) -> Result<Address, ApiError> {
    text.parse().map_err(|error| ApiError::new(ErrorCode::InvalidAddress, error))
}

/// Also reads a UUID, which has the same 32 digits.
pub fn parse_transfer_id(text: &str) -> Result<TransferId, ApiError> {
    let is_uuid = text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    Ok(if is_uuid { text.replace('-', "").parse()? } else { text.parse()? })
}
