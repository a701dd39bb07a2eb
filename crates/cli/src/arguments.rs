//! The command line. Doc comments here are the `--help` text.

use std::path::PathBuf;

use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Address, Amount, ChainId, ClaimMode, Height, NetworkId, Output, Position, TokenId, TransferId,
};
use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};

/// Each chain takes three processes and six ports.
const MAX_DEVNET_CHAINS: i64 = 1_000;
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
    /// A gateway or chain replica; repeat it for fallbacks [default: the devnet's gateways]
    #[arg(long, global = true, env = "BUTTONWOOD_URL", value_delimiter = ',')]
    pub url: Vec<String>,
    /// The devnet's directory
    #[arg(long, global = true, env = "BUTTONWOOD_DEVNET", default_value = ".devnet")]
    #[arg(value_name = "DIRECTORY")]
    pub devnet: PathBuf,
    /// Refuse a server or an export of any other network
    #[arg(long, global = true, env = "BUTTONWOOD_NETWORK", value_name = "NETWORK_ID")]
    pub network: Option<NetworkId>,
    /// How long each request is retried
    #[arg(long, global = true, default_value_t = 60)]
    #[arg(value_parser = value_parser!(u64).range(1..=MAX_TIMEOUT_SECONDS))]
    pub timeout_seconds: u64,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a small cluster, settle transfers through a failover, audit it and clean up
    Demo,
    /// Run a persistent local network with funded wallets
    #[command(subcommand)]
    Devnet(DevnetCommand),
    /// Create a wallet's key file and print its address
    Keygen { key_file: PathBuf },
    /// Print the address of a wallet's key file
    Address { key_file: PathBuf },
    #[command(flatten)]
    Client(ClientCommand),
    /// Follow a chain's certified exits or credits
    Stream(StreamArguments),
    /// Verify an export offline
    Audit { export_file: PathBuf },
    /// Run one node
    Node {
        /// The node's TOML file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Exit when the parent process dies or closes standard input, which must be a pipe
        #[arg(long)]
        exit_with_parent: bool,
    },
}

#[derive(Subcommand)]
pub enum DevnetCommand {
    /// Create the network or start it again with its data, and return once it is ready
    Up {
        /// The number of chains [default: 3, or as many as the devnet has]
        #[arg(long, value_parser = value_parser!(u32).range(1..=MAX_DEVNET_CHAINS))]
        chains: Option<u32>,
        /// Supervise the nodes in this process, until Ctrl-C
        #[arg(long)]
        foreground: bool,
        /// Marks the supervisor that `devnet up` spawns.
        #[arg(long, hide = true, requires = "foreground")]
        detach_when_ready: bool,
    },
    /// Print the URLs, the wallets and each replica's role
    Status,
    /// Stop every process and keep the data
    Down,
}

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Pay wallets on other chains, and wait until they are credited
    Withdraw(WithdrawArguments),
    /// Pay a wallet on the same chain
    Transfer(TransferArguments),
    /// Create or mint a token, as its chain's token authority
    #[command(subcommand)]
    Token(TokenCommand),
    /// Fetch the proof with which anyone can claim a certified exit
    ClaimProof(ClaimProofArguments),
    /// Claim exits on their destinations; a claimed exit gets its first receipt
    Claim(ClaimArguments),
    /// Print how far a transfer is, and what it waits for
    TransferStatus(TransferStatusArguments),
    /// Print whether an exit is claimed
    IsClaimed {
        /// The chain that the exit left
        #[arg(long)]
        source: ChainId,
        #[arg(long)]
        position: Position,
        /// The chain to ask [default: the exit's destination, fetched from its source]
        #[arg(long)]
        destination: Option<ChainId>,
    },
    /// Print the certified balances of wallets
    Balance {
        #[arg(long)]
        chain: ChainId,
        #[arg(required = true, value_name = "ADDRESS", value_parser = parse_address)]
        addresses: Vec<Address>,
        /// Only this token, as ISSUER:INDEX
        #[arg(long)]
        token: Option<TokenId>,
    },
    /// Print a verified certificate
    Certificate {
        #[arg(long)]
        chain: ChainId,
        /// [default: the latest]
        #[arg(long)]
        height: Option<Height>,
    },
    /// Fetch a certified epoch's witness
    Witness {
        #[arg(long)]
        chain: ChainId,
        #[arg(long)]
        height: Height,
        /// Write the binary witness here, instead of printing it in hexadecimal
        #[arg(long)]
        output_file: Option<PathBuf>,
    },
    /// Print the latest checkpoint and each chain's certified height
    Status {
        /// Only this chain, with the role of each of its replicas
        #[arg(long)]
        chain: Option<ChainId>,
    },
    /// Save a chain's whole history for `audit`
    Export {
        #[arg(long)]
        chain: ChainId,
        #[arg(long)]
        output_file: PathBuf,
    },
}

#[derive(Args)]
pub struct SignerArguments {
    /// The key file of the wallet that signs
    #[arg(long, env = "BUTTONWOOD_KEY", value_name = "FILE")]
    pub key: PathBuf,
    /// The chain that executes the operation
    #[arg(long)]
    pub chain: ChainId,
    /// 32 hexadecimal digits; the same id and contents never execute twice [default: random]
    #[arg(long)]
    pub id: Option<TransferId>,
}

#[derive(Args)]
pub struct WithdrawArguments {
    #[command(flatten)]
    pub signer: SignerArguments,
    /// The recipient's chain
    #[arg(long, required_unless_present = "output", requires_all = ["to", "token", "amount"])]
    pub destination: Option<ChainId>,
    #[arg(long, requires = "destination", value_name = "ADDRESS", value_parser = parse_address)]
    pub to: Option<Address>,
    /// ISSUER:INDEX
    #[arg(long, requires = "destination")]
    pub token: Option<TokenId>,
    #[arg(long, requires = "destination")]
    pub amount: Option<Amount>,
    /// One of several payments, which execute all or none; repeat it for each
    #[arg(long, conflicts_with = "destination", value_parser = parse_output)]
    #[arg(value_name = "DESTINATION,ADDRESS,TOKEN,AMOUNT")]
    pub output: Vec<Output>,
    /// Leave the exits for `claim`, and return once they are certified
    #[arg(long)]
    pub manual: bool,
    /// Return once the exits are certified, without waiting for their credits
    #[arg(long)]
    pub no_wait: bool,
}

#[derive(Args)]
pub struct TransferArguments {
    #[command(flatten)]
    pub signer: SignerArguments,
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub to: Address,
    /// ISSUER:INDEX
    #[arg(long)]
    pub token: TokenId,
    #[arg(long)]
    pub amount: Amount,
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create the token CHAIN:INDEX with an initial supply
    Create {
        #[command(flatten)]
        issuance: IssuanceArguments,
        /// The most that can ever be issued [default: the amount]
        #[arg(long)]
        cap: Option<Amount>,
    },
    /// Issue more of the token CHAIN:INDEX, up to its cap
    Mint(IssuanceArguments),
}

#[derive(Args)]
pub struct IssuanceArguments {
    #[command(flatten)]
    pub signer: SignerArguments,
    /// The token's index among its chain's tokens
    #[arg(long)]
    pub index: u32,
    #[arg(long)]
    pub amount: Amount,
    /// The wallet that receives the amount [default: the signer]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub to: Option<Address>,
}

#[derive(Args)]
pub struct ClaimProofArguments {
    /// The chain that the exit left
    #[arg(long)]
    pub source: ChainId,
    #[arg(long)]
    pub position: Position,
    /// Also prove following exits, up to this many in all, that share the epoch and destination
    #[arg(long, default_value_t = 1)]
    pub max_exit_count: u32,
    /// Write the proof here, instead of printing it
    #[arg(long)]
    pub output_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct ClaimArguments {
    /// Files written by `claim-proof`
    #[arg(value_name = "PROOF_FILE", required_unless_present = "source")]
    pub proof_files: Vec<PathBuf>,
    /// Fetch the proofs from this chain
    #[arg(long, requires = "position")]
    pub source: Option<ChainId>,
    /// The positions of exits of --source; repeat it, or separate them with commas
    #[arg(long, requires = "source", value_delimiter = ',')]
    pub position: Vec<Position>,
}

#[derive(Args)]
pub struct TransferStatusArguments {
    /// The chain to which the operation was sent
    #[arg(long)]
    pub chain: ChainId,
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub sender: Address,
    #[arg(long)]
    pub id: TransferId,
    /// The operation's expiry; without it, an expired operation is reported as unknown
    #[arg(long)]
    pub valid_until_ms: Option<u64>,
}

#[derive(Args)]
pub struct StreamArguments {
    pub kind: StreamKind,
    #[arg(long)]
    pub chain: ChainId,
    #[arg(long, default_value = "1")]
    pub from_height: Height,
    /// Stop after this epoch [default: follow until interrupted]
    #[arg(long)]
    pub to_height: Option<Height>,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum StreamKind {
    Exits,
    Credits,
}

fn parse_address(text: &str) -> Result<Address, ApiError> {
    text.parse().map_err(|error| ApiError::new(ErrorCode::InvalidAddress, error))
}

fn parse_output(text: &str) -> Result<Output, ApiError> {
    let [destination, recipient, token, amount] = Vec::from_iter(text.split(','))[..] else {
        let message = "expected 4 comma-separated fields: DESTINATION,ADDRESS,TOKEN,AMOUNT";
        return Err(ApiError::new(ErrorCode::InvalidArgument, message));
    };
    Ok(Output {
        destination: destination.parse()?,
        recipient: parse_address(recipient)?,
        token: token.parse()?,
        amount: amount.parse()?,
        claim_mode: ClaimMode::Automatic,
    })
}
