//! `export-retirement`, `operator retire-chain` and `refund`: the end of a closed chain.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};

use buttonwood_audit::{ExportReader, RetirementBuilder, RetirementFile};
use buttonwood_client::{
    ApiError, Client, DESTINATION_TIMEOUT, ErrorCode, RefundTotals, RetryPolicy,
};
use buttonwood_deployment::{NetworkBackup, RegistryAdmin};
use buttonwood_protocol::{
    ChainId, Checkpoint, ClaimBundle, EpochHeader, FinalState, Gap, NullifierSet, Registry,
};
use clap::{Args, Subcommand};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::backup::convert_backup_error;
use crate::connection::{confirm_registry, connect};
use crate::failure::{Failure, FailureClass, IoContext};
use crate::operator::add_publication;
use crate::output::{OutputFile, print_notice};
use crate::stranded_funds::{RetiredChain, list_gaps, list_stranded_funds};
use crate::views::add_amount;

pub const MAX_CONCURRENT_CHAINS: usize = 8;
const MAX_CONCURRENT_CLAIMS: usize = 4;
const VOID_FILE: &str = "the retirement file is from after a recovery's cut, so it may omit exits whose \
    credits are void; write it again with `export-retirement`";

#[derive(Subcommand)]
pub enum RetirementCommand {
    /// Write the retirement file of a closed chain, which `operator retire-chain` and `refund` need
    ExportRetirement {
        #[arg(long, env = "BUTTONWOOD_CHAIN")]
        chain: ChainId,
        #[arg(long, value_name = "FILE")]
        output_file: PathBuf,
        /// The chain's exports from its first epoch on, in any order [default: read its replicas]
        #[arg(value_name = "EXPORT_FILE")]
        export_files: Vec<PathBuf>,
        /// The retirement file of a chain that is retired already; without it, every exit to that
        /// chain is kept. It can be repeated
        #[arg(long, value_name = "FILE")]
        earlier_file: Vec<PathBuf>,
    },
    /// Refund the transfers that a retired chain has not credited, and claim its own; it needs no key
    Refund {
        #[arg(value_name = "RETIREMENT_FILE")]
        retirement_file: PathBuf,
    },
}

#[derive(Args)]
pub struct RetireArguments {
    chain: ChainId,
    /// From `export-retirement`
    #[arg(long, value_name = "FILE", required_unless_present = "force")]
    retirement_file: Option<PathBuf>,
    /// A backup of the network from after `close-chain`
    #[arg(long, value_name = "DIRECTORY", required_unless_present = "force")]
    backup_directory: Option<PathBuf>,
    /// The retirement file of a chain that is retired already. Repeat it for each such chain
    #[arg(long, value_name = "FILE")]
    earlier_file: Vec<PathBuf>,
    /// Retire it although its wallets may still hold tokens, or be owed returns or refunds, which
    /// nobody can move afterwards
    #[arg(long)]
    strand_balances: bool,
    /// Retire it without a retirement file or a backup. Without the file, nothing is refunded until
    /// someone runs `refund`, and --strand-balances is required
    #[arg(long)]
    force: bool,
}

pub async fn run_command(
    command: RetirementCommand,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    match command {
        RetirementCommand::ExportRetirement { chain, output_file, export_files, earlier_file } => {
            export_retirement(chain, &output_file, &export_files, &earlier_file, options).await
        }
        RetirementCommand::Refund { retirement_file } => {
            let client = connect(options).await?;
            let registry = confirm_registry(&client).await?;
            let (file, listed_at) = read_file(&retirement_file, &registry)?;
            if !registry.is_chain_retired(file.header.chain) {
                let message = format!("chain {} is not retired", file.header.chain);
                return Err(Failure::from_code(ErrorCode::PreconditionFailed, message));
            }
            let report = json!({ "chain": file.header.chain.0 });
            let report = settle_exits(&client, &file, report).await?;
            if listed_at.is_some_and(|checkpoint| is_void(&checkpoint, &registry)) {
                let failure =
                    Failure::new(FailureClass::Incomplete, "REFUND_INCOMPLETE", VOID_FILE);
                return Err(failure.with_partial_report(report));
            }
            Ok(report)
        }
    }
}

fn read_file(
    path: &Path,
    registry: &Registry,
) -> Result<(RetirementFile, Option<Checkpoint>), Failure> {
    let bytes = std::fs::read(path).with_action(format_args!("read {}", path.display()))?;
    let refuse = |cause| report_unusable_file(format!("{}: {cause}", path.display()));
    let (file, listed_at) =
        RetirementFile::decode(&bytes).map_err(|error| refuse(error.to_string()))?;
    if file.network != registry.get_network() {
        return Err(refuse(format!("it is of network {}", file.network)));
    }
    Ok((file, listed_at))
}

/// Returns whether a recovery has discarded `checkpoint`.
fn is_void(checkpoint: &Checkpoint, registry: &Registry) -> bool {
    checkpoint.registry_version < registry.get_checkpoint_key(checkpoint.sequence).1
}

fn report_unusable_file(message: String) -> Failure {
    Failure::new(FailureClass::Verification, "RETIREMENT_FILE_UNUSABLE", message)
}

fn open_nullifiers(file: &RetirementFile, header: &EpochHeader) -> Result<NullifierSet, Failure> {
    file.open_nullifiers(header).ok_or_else(|| {
        report_unusable_file(format!(
            "the data ends at height {}, and does not have the claims of chain {} at its last height, {}",
            file.header.height, header.chain, header.height
        ))
    })
}

async fn fetch_closed_header(client: &Client, chain: ChainId) -> Result<EpochHeader, Failure> {
    let message = match client.fetch_latest_registry().await?.get_chain(chain) {
        None => {
            let message = format!("chain {chain} is not in the registry");
            return Err(Failure::from_code(ErrorCode::UnknownChain, message));
        }
        Some(record) if record.is_closed => match client.fetch_certified_header(chain).await? {
            Some(header) => return Ok(header),
            None => {
                return Err(Failure::from_code(
                    ErrorCode::ChainStopped,
                    "the aggregator is halted",
                ));
            }
        },
        Some(_) => format!("chain {chain} is not closed; run `operator close-chain {chain}` first"),
    };
    Err(Failure::from_code(ErrorCode::PreconditionFailed, message))
}

/// Reads the files of retired chains other than `chain`, and checks each against its chain's last header.
async fn read_earlier_files(
    client: &Client,
    chain: ChainId,
    paths: &[PathBuf],
) -> Result<BTreeMap<ChainId, RetiredChain>, Failure> {
    let (registry, mut chains) = (client.fetch_latest_registry().await?, BTreeMap::new());
    for path in paths {
        let (file, listed_at) = read_file(path, &registry)?;
        let earlier_chain = file.header.chain;
        if earlier_chain == chain || !registry.is_chain_retired(earlier_chain) {
            let message = format!(
                "--earlier-file {} is of chain {earlier_chain}, which is not another retired chain",
                path.display()
            );
            return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
        }
        if listed_at.is_some_and(|checkpoint| is_void(&checkpoint, &registry)) {
            return Err(report_unusable_file(format!("{}: {VOID_FILE}", path.display())));
        }
        let header = fetch_closed_header(client, earlier_chain).await?;
        let gaps = list_gaps(&mut open_nullifiers(&file, &header)?, chain);
        chains.insert(earlier_chain, RetiredChain { gaps, unclaimed_exits: file.unclaimed_exits });
    }
    Ok(chains)
}

fn open_export(path: &Path) -> Result<BufReader<File>, Failure> {
    File::open(path).map(BufReader::new).with_action(format_args!("read {}", path.display()))
}

async fn read_exports<'a>(
    client: &'a Client,
    final_header: &EpochHeader,
    paths: &[PathBuf],
    known_gaps: BTreeMap<ChainId, Vec<Gap>>,
) -> Result<RetirementBuilder<'a>, Failure> {
    let (chain, mut exports) = (final_header.chain, Vec::new());
    for path in paths {
        let (_, header) = ExportReader::open(open_export(path)?)?;
        if header.origin.chain_genesis.chain != chain {
            let message = format!("{} is not an export of chain {chain}", path.display());
            return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
        }
        exports.push((header.base_height, path));
    }
    exports.sort();
    let (_, first_header) = ExportReader::open(open_export(exports[0].1)?)?;
    let mut builder = RetirementBuilder::new(client, &first_header.origin, known_gaps)?;
    for (_, path) in exports {
        builder.add_export(open_export(path)?, final_header.height).await?;
    }
    let header = builder.get_header();
    if header.height == final_header.height && header != final_header {
        return Err(report_unusable_file(format!(
            "the exports have another header at height {} than chain {chain}, so a recovery has discarded them",
            header.height
        )));
    }
    Ok(builder)
}

async fn export_retirement(
    chain: ChainId,
    path: &Path,
    export_files: &[PathBuf],
    earlier_files: &[PathBuf],
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let (output, client) = (OutputFile::create(path)?, &connect(options).await?);
    let header = fetch_closed_header(client, chain).await?;
    let gap_client = &client.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
    let (registry, mut unanswered_chains) = (client.get_registry(), Vec::new());
    let is_admitted = registry.get_chain(chain).is_some_and(|it| it.admitted_version.0 > 0);
    let file = if is_admitted && header.height.0 == 0 {
        // It has never started, so it may have no replica to read.
        let (holdings, nullifiers, unclaimed_exits) = Default::default();
        let (network, header) = (registry.get_network(), header.clone());
        RetirementFile { network, header, holdings, nullifiers, unclaimed_exits }
    } else {
        let earlier_chains = read_earlier_files(client, chain, earlier_files).await?;
        let gaps = earlier_chains.into_iter().map(|(chain, it)| (chain, it.gaps)).collect();
        let builder = match export_files {
            [] => RetirementBuilder::download(gap_client, client, &header, gaps).await?,
            paths => read_exports(gap_client, &header, paths, gaps).await?,
        };
        unanswered_chains.extend(builder.unanswered_chains.iter().map(|chain| chain.0));
        builder.finish()
    };
    open_nullifiers(&file, &header)?;
    if file.header.get_next_position() != header.get_next_position() {
        print_notice(&format!(
            "the data ends at height {}, so the file proves none of the chain's later exits",
            file.header.height
        ));
    }
    let listed_at = client.get_network_status().await?.checkpoint.checkpoint;
    let written = output.get_file().write_all(&file.encode(Some(&listed_at)));
    written.with_action(format_args!("write {}", path.display()))?;
    output.finish()?;
    let holdings = file.holdings.iter().map(|it| add_amount(json!({}), it.0, it.1, &registry));
    Ok(json!({
        "chain": chain.0,
        "height": file.header.height.0,
        "final_height": header.height.0,
        "holdings": Vec::from_iter(holdings),
        "unclaimed_exit_count": file.unclaimed_exits.iter().map(|it| it.exits.len()).sum::<usize>(),
        "unanswered_chains": (!unanswered_chains.is_empty()).then_some(unanswered_chains),
        "retirement_file": path.display().to_string(),
    }))
}

fn refuse_retirement(message: String) -> Failure {
    Failure::new(FailureClass::Refused, "CHANGE_REFUSED", message)
}

/// A recovery keeps the retirement, and makes the chain's header in the backup its last. It voids the credits
/// after the cut, so the cut must follow `listed_at`, which is the retirement file's checkpoint.
fn check_backup(
    directory: &Path,
    chain: ChainId,
    listed_at: Option<Checkpoint>,
    registry: &Registry,
) -> Result<(), Failure> {
    let backup = NetworkBackup::open(directory, Some(registry.get_network()))
        .map_err(convert_backup_error)?;
    let cut = backup.get_cut();
    if !is_void(cut, registry)
        && registry.is_chain_closed_since(chain, cut.registry_version)
        && listed_at.is_none_or(|checkpoint| checkpoint.sequence < cut.sequence)
    {
        return Ok(());
    }
    Err(refuse_retirement(format!(
        "the backup in {} precedes the closing of chain {chain} or its retirement file, or is void, so a \
         recovery could strand its balances; run `deploy backup` now",
        directory.display()
    )))
}

pub async fn retire_chain(
    admin: &mut RegistryAdmin,
    arguments: RetireArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let RetireArguments {
        chain,
        retirement_file,
        backup_directory,
        earlier_file,
        strand_balances,
        ..
    } = arguments;
    admin.check_retirement(chain).map_err(Failure::from_admin_error)?;
    let (client, registry) = (connect(options).await?, admin.get_registry());
    let (file, listed_at) =
        retirement_file.map(|path| read_file(&path, registry)).transpose()?.unzip();
    let (listed_at, is_retired) = (listed_at.flatten(), registry.is_chain_retired(chain));
    if listed_at.is_some_and(|checkpoint| is_void(&checkpoint, registry)) {
        return Err(report_unusable_file(VOID_FILE.to_owned()));
    }
    if let Some(file) = &file {
        if file.header.chain != chain {
            return Err(report_unusable_file(format!(
                "the file is of chain {}",
                file.header.chain
            )));
        }
        let header = fetch_closed_header(&client, chain).await?;
        let nullifiers = open_nullifiers(file, &header)?;
        if !(strand_balances || is_retired) {
            let earlier_chains = read_earlier_files(&client, chain, &earlier_file).await?;
            let causes =
                list_stranded_funds(&client, (file, &header), nullifiers, &earlier_chains).await;
            if !causes.is_empty() {
                return Err(refuse_retirement(format!(
                    "retiring chain {chain} may strand funds: {}. Afterwards write a new retirement file \
                     and backup, or pass --strand-balances to give these funds up",
                    causes.join(". ")
                )));
            }
        }
    } else if !(strand_balances || is_retired) {
        return Err(refuse_retirement(format!(
            "without --retirement-file, nothing shows that chain {chain} is empty; pass it, or --strand-balances"
        )));
    }
    if let Some(directory) = backup_directory.filter(|_| !is_retired) {
        check_backup(&directory, chain, listed_at, registry)?;
    }
    admin.retire_chain(chain).await.map_err(Failure::from_admin_error)?;
    let report =
        json!({ "chain": chain.0, "registry_version": admin.get_registry().get_version().0 });
    let report = add_publication(report, admin.publish().await);
    let Some(file) = file else {
        print_notice(
            "nothing is refunded until someone runs `refund` with the chain's retirement file",
        );
        return Ok(report);
    };
    let result = settle_exits(&client, &file, report).await;
    result.map_err(|failure| failure.with_note(format!("chain {chain} is retired")))
}

/// Adds to `report` the refunds of the exits to the chain of `file`, and the claims of its own.
async fn settle_exits(
    client: &Client,
    file: &RetirementFile,
    mut report: Value,
) -> Result<Value, Failure> {
    let (chain, registry) = (file.header.chain, client.fetch_latest_registry().await?);
    let state = &client.fetch_final_state(chain).await?;
    let nullifiers = &Mutex::new(open_nullifiers(file, &state.header)?);
    let chains = (0..registry.get_chain_count()).map(ChainId);
    let (external_chains, sources): (Vec<_>, Vec<_>) = chains
        .filter(|source| *source != chain && !registry.is_chain_retired(*source))
        .partition(|source| registry.lacks_replicas(*source));
    let refunds =
        stream::iter(sources).map(|source| refund_source(client, source, (state, nullifiers)));
    let refunds: Vec<_> = refunds.buffered(MAX_CONCURRENT_CHAINS).collect().await;
    let mut bundles = BTreeMap::<_, Vec<_>>::new();
    for bundle in &file.unclaimed_exits {
        if !registry.lacks_replicas(bundle.destination) {
            bundles.entry(bundle.destination).or_default().push(bundle);
        }
    }
    // A retired chain claims nothing, and a retired source refunds nothing.
    let retired_destinations = bundles.extract_if(.., |it, _| registry.is_chain_retired(*it));
    let retired_destinations = Vec::from_iter(retired_destinations.map(|(chain, _)| chain.0));
    if !retired_destinations.is_empty() {
        report["retired_destinations"] = retired_destinations.into();
    }
    let claims =
        stream::iter(bundles).map(|(chain, bundles)| claim_bundles(client, chain, bundles));
    let claims: Vec<_> = claims.buffered(MAX_CONCURRENT_CHAINS).collect().await;
    let refunds = Vec::from_iter(refunds.into_iter().flatten());
    let failed_count = refunds.iter().chain(&claims).filter(|row| !row["error"].is_null()).count();
    report["refunds"] = refunds.into();
    report["claims"] = claims.into();
    if !external_chains.is_empty() {
        report["external_chains"] = external_chains.iter().map(|chain| chain.0).collect();
    }
    if failed_count == 0 {
        return Ok(report);
    }
    let message = format!(
        "{failed_count} rows of the report have an error; repeat `refund` once its cause has ended"
    );
    Err(Failure::new(FailureClass::Incomplete, "REFUND_INCOMPLETE", message)
        .with_partial_report(report))
}

/// Returns `None` if the retired chain has claimed every exit of `source`.
async fn refund_source(
    client: &Client,
    source: ChainId,
    destination: (&FinalState, &Mutex<NullifierSet>),
) -> Option<Value> {
    let totals = Mutex::default();
    let error = client.refund_exits(source, destination, &totals).await.err();
    let totals = totals.into_inner();
    (error.is_some() || totals != RefundTotals::default()).then(|| {
        json!({
            "source": source.0,
            "refunded_count": totals.refunded_count,
            "new_count": totals.new_count,
            "stranded_count": totals.stranded_count,
            "error": error.map(|error| error.to_string()),
        })
    })
}

/// A refusal does not stop the other claims. Any other failure does, so that a chain that is down costs one timeout.
async fn claim_bundles(client: &Client, destination: ChainId, bundles: Vec<&ClaimBundle>) -> Value {
    let exit_count: usize = bundles.iter().map(|bundle| bundle.exits.len()).sum();
    let (mut credited_count, mut returned_count, mut last_error) = (0, 0, None::<ApiError>);
    let mut answers =
        stream::iter(bundles).map(|it| client.claim(it)).buffer_unordered(MAX_CONCURRENT_CLAIMS);
    while let Some(answer) = answers.next().await {
        for result in answer.unwrap_or_else(|error| vec![Err(error)]) {
            match result {
                Ok(_) => credited_count += 1,
                Err(error) if error.return_receipt.is_some() => returned_count += 1,
                Err(error) => last_error = Some(error),
            }
        }
        if last_error.as_ref().is_some_and(ApiError::is_retriable) {
            break;
        }
    }
    json!({
        "destination": destination.0,
        "credited_count": credited_count,
        "unclaimed_count": exit_count - credited_count - returned_count,
        "error": last_error.map(|error| error.to_string()),
    })
}
