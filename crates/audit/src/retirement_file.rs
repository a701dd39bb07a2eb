//! The retirement file: what the other chains still need of a closed chain once its replicas are gone.
//!
//! `RETIREMENT_MAGIC`, the version byte, and one frame as in an export. A second frame may hold a checkpoint
//! by which each exit that the file omits had been credited.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_client::{ApiError, Client, ReplicaScope};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{
    Amount, CertifiedEpoch, ChainId, ChainState, Checkpoint, ClaimBundle, EpochHeader,
    ExecutedEpoch, Gap, Height, NetworkId, NoSource, NullifierSet, Position, TokenId, WitnessError,
    encode,
};

use crate::download::Download;
use crate::export::Frame;
use crate::{
    AuditError, ChainOrigin, DownloadError, EpochFault, ExportError, ExportReader, ExportWriter,
    FrameFault,
};

pub const RETIREMENT_MAGIC: &[u8; 21] = b"buttonwood-retirement";
const RETIREMENT_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetirementFile {
    pub network: NetworkId,
    /// The last that the file was built from. It may precede the chain's final header.
    pub header: EpochHeader,
    /// The chain's nonzero balances under `header`. No proof covers them.
    pub holdings: Vec<(TokenId, Amount)>,
    /// Every entry under the `nullifier_root` of `header`.
    pub nullifiers: Vec<(u128, u128)>,
    /// The chain's own exits that were not known to be claimed or refunded when the file was built.
    pub unclaimed_exits: Vec<ClaimBundle>,
}

#[derive(Debug, thiserror::Error)]
pub enum RetirementFileError {
    #[error("it is not a Buttonwood retirement file")]
    NotARetirementFile,
    #[error("its version {0} is not the supported version {RETIREMENT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("it {0}")]
    Frame(FrameFault),
    #[error("bytes follow its end")]
    TrailingBytes,
}

impl RetirementFile {
    pub fn encode(&self, listed_at: Option<&Checkpoint>) -> Vec<u8> {
        let mut writer =
            ExportWriter { output: [&RETIREMENT_MAGIC[..], &[RETIREMENT_VERSION]].concat() };
        for frame in [Some(encode(self)), listed_at.map(encode)].into_iter().flatten() {
            writer.write_frame(&frame).expect("a frame is below 4 GiB");
        }
        writer.output
    }

    /// Also returns the file's checkpoint, if it has one.
    pub fn decode(bytes: &[u8]) -> Result<(Self, Option<Checkpoint>), RetirementFileError> {
        let mut input = match bytes.strip_prefix(RETIREMENT_MAGIC) {
            Some([RETIREMENT_VERSION, input @ ..]) => input,
            Some([version, ..]) => return Err(RetirementFileError::UnsupportedVersion(*version)),
            _ => return Err(RetirementFileError::NotARetirementFile),
        };
        let frame = Frame::read(&mut input).expect("a read from memory cannot fail");
        let file = Frame::decode_value(frame).map_err(RetirementFileError::Frame)?;
        let listed_at = (!input.is_empty()).then(|| {
            Frame::decode_value(Frame::read(&mut input).expect("a read from memory cannot fail"))
        });
        let listed_at = listed_at.transpose().map_err(RetirementFileError::Frame)?;
        input.is_empty().then_some((file, listed_at)).ok_or(RetirementFileError::TrailingBytes)
    }

    /// Returns the nullifier set of a chain whose last header is `final_header`, if the file has it.
    pub fn open_nullifiers(&self, final_header: &EpochHeader) -> Option<NullifierSet> {
        let mut nullifiers = NullifierSet::from_entries(&self.nullifiers);
        (nullifiers.compute_root() == final_header.nullifier_root).then_some(nullifiers)
    }
}

/// Returns whether `position` is in one of `gaps`, which ascend.
pub fn is_in_gaps(gaps: &[Gap], position: Position) -> bool {
    let index = gaps.partition_point(|gap| gap.end <= position);
    gaps.get(index).is_some_and(|gap| gap.start <= position)
}

/// Returns the last height whose certificate the replicas have, if they lack the epoch of `final_header`.
async fn find_restored_height(
    client: &Client,
    final_header: &EpochHeader,
) -> Result<Option<Height>, ApiError> {
    let health = client.get_network_health(ReplicaScope::REPLICA_SCOPE_ALL_CHAINS).await?;
    let replicas = health.replicas.get(&final_header.chain).into_iter().flatten().flatten();
    let leader = replicas.filter(|it| it.problem.is_some()).max_by_key(|it| it.committed_height);
    let leader = leader.filter(|it| it.committed_height < final_header.height);
    Ok(leader.map(|it| it.certified_height))
}

/// Executes a chain's epochs from its genesis. It verifies no proof: a file counts only if it has the
/// final header's root, and each destination verifies its claims.
pub struct RetirementBuilder<'a> {
    client: &'a Client,
    state: ChainState,
    tokens: BTreeSet<TokenId>,
    /// By destination, the positions that it has not spent.
    gaps: BTreeMap<ChainId, Vec<Gap>>,
    /// The destinations that could not list their gaps, so that all exits to them are kept.
    pub unanswered_chains: Vec<ChainId>,
    unclaimed_exits: Vec<ClaimBundle>,
}

impl<'a> RetirementBuilder<'a> {
    /// `client` asks the destinations which exits they have claimed, except those in `known_gaps`.
    pub fn new(
        client: &'a Client,
        origin: &ChainOrigin,
        known_gaps: BTreeMap<ChainId, Vec<Gap>>,
    ) -> Result<Self, AuditError> {
        origin.check_network(client.get_registry().get_network())?;
        origin.verify()?;
        Ok(Self {
            client,
            state: origin.chain_genesis.build_state()?,
            tokens: origin.chain_genesis.allocations.iter().map(|it| it.token).collect(),
            gaps: known_gaps,
            unanswered_chains: Vec::new(),
            unclaimed_exits: Vec::new(),
        })
    }

    /// Reads every certified epoch that the replicas of a closed chain have, through `download_client`.
    pub async fn download(
        client: &'a Client,
        download_client: &Client,
        final_header: &EpochHeader,
        known_gaps: BTreeMap<ChainId, Vec<Gap>>,
    ) -> Result<Self, DownloadError> {
        let last_height = find_restored_height(download_client, final_header).await?;
        let (mut download, header) =
            Download::start(download_client, final_header.chain, Height(0), last_height).await?;
        let mut builder = Self::new(client, &header.origin, known_gaps)?;
        while download.fetched_height < header.last_height {
            builder.add_epochs(&download.fetch_epochs().await?).await?;
        }
        Ok(builder)
    }

    pub fn get_header(&self) -> &EpochHeader {
        self.state.get_header()
    }

    /// The export must start at or before the next epoch. Its epochs above `final_height` are ignored,
    /// because a recovery has discarded them.
    pub async fn add_export(
        &mut self,
        input: impl Read,
        final_height: Height,
    ) -> Result<(), ExportError> {
        if self.get_header().height >= final_height {
            return Ok(());
        }
        let (mut reader, header) = ExportReader::open(input)?;
        header.check_start(self.get_header().height)?;
        while let Some(mut epochs) = reader.read_epochs()? {
            epochs.retain(|epoch| epoch.certificate.header.height <= final_height);
            self.add_epochs(&epochs).await?;
        }
        Ok(())
    }

    async fn add_epochs(&mut self, epochs: &[CertifiedEpoch]) -> Result<(), AuditError> {
        for CertifiedEpoch { certificate, record } in epochs {
            let EpochHeader { chain, height, .. } = certificate.header;
            if height <= self.get_header().height {
                continue;
            }
            let locate = |fault| AuditError::Epoch { chain, height, fault: Box::new(fault) };
            if record.witness.previous.header != *self.get_header() {
                return Err(locate(EpochFault::NotLinked { chain, height }));
            }
            let result = self.state.execute(&record.witness.input, &NoSource);
            let (epoch, _) = result.map_err(|error| locate(WitnessError::from(error).into()))?;
            if epoch.header != certificate.header {
                return Err(locate(EpochFault::HeaderMismatch));
            }
            self.tokens.extend(epoch.credits.iter().map(|credit| credit.payment.token));
            let issuances = record.witness.input.token_operations.iter();
            self.tokens
                .extend(issuances.map(|it| TokenId { issuer: chain, index: it.get_issuance().0 }));
            for indexes in self.select_unclaimed(&epoch).await {
                let bundles = indexes.chunks(MAX_BUNDLE_EXITS);
                self.unclaimed_exits.extend(
                    bundles.map(|it| ClaimBundle::from_epoch(&epoch, &certificate.inclusion, it)),
                );
            }
        }
        Ok(())
    }

    /// Returns for each destination the indexes of the exits in its gaps.
    async fn select_unclaimed(&mut self, epoch: &ExecutedEpoch) -> Vec<Vec<u64>> {
        let mut selections = Vec::new();
        for exits in epoch.exits.chunk_by(|left, right| left.destination == right.destination) {
            let gaps = self.load_gaps(exits[0].destination).await;
            let positions = exits.iter().map(|it| it.position).filter(|it| is_in_gaps(gaps, *it));
            selections.push(positions.map(|it| it.0 - epoch.header.first_position.0).collect());
        }
        selections
    }

    async fn load_gaps(&mut self, destination: ChainId) -> &[Gap] {
        if !self.gaps.contains_key(&destination) {
            let gaps = match self.client.get_registry().is_chain_retired(destination) {
                true => None,
                false => self.client.list_gaps(destination, self.get_header().chain).await.ok(),
            };
            let gaps = gaps.unwrap_or_else(|| {
                self.unanswered_chains.push(destination);
                vec![Gap { start: Position(0), end: Gap::OPEN_END }]
            });
            self.gaps.insert(destination, gaps);
        }
        &self.gaps[&destination]
    }

    pub fn finish(mut self) -> RetirementFile {
        let holdings = self.tokens.iter().map(|&token| {
            let balance = self.state.balances.get_balance(token, &NoSource);
            (token, balance.expect("the whole balance tree is in memory"))
        });
        let holdings = holdings.filter(|(_, amount)| *amount != Amount::ZERO).collect();
        self.unclaimed_exits.retain(|bundle| {
            let source = bundle.destination.to_refund_source();
            bundle.exits.iter().any(|exit| {
                let gap = self.state.nullifiers.find_gap(source, exit.position, &NoSource);
                gap.expect("the whole nullifier set is in memory").start <= exit.position
            })
        });
        RetirementFile {
            holdings,
            network: self.client.get_registry().get_network(),
            header: self.state.get_header().clone(),
            nullifiers: self.state.nullifiers.list_entries(),
            unclaimed_exits: self.unclaimed_exits,
        }
    }
}
