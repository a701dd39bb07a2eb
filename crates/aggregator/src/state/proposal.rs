//! The Raft entry that becomes one checkpoint.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    RegistryEntry, RegistryVersion, Signature, SignedHeader, decode, encode,
};

/// The first byte of a [`Proposal`] in the log. That of a [`SerialProposal`] is 0 or 1.
const COMMAND_TAG: u8 = 3;
/// Likewise of one that is followed by its `return_counts`.
const RETURNS_COMMAND_TAG: u8 = 4;
/// Precedes the whole entry of a proposal with `carries_over_quota`.
const CARRY_OVER_TAG: u8 = 9;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The proposal has no effect unless the next checkpoint has this sequence.
    pub sequence: u64,
    /// Nor unless this version, under which the leader verified the headers' signatures, is current.
    pub registry_version: RegistryVersion,
    /// Of the checkpoints that were committed since the previous proposal, by ascending sequence.
    /// They travel here so that a replica needs no key to apply the log or to answer for an old one.
    pub signatures: Vec<(u64, Signature)>,
    pub time_ms: u64,
    /// Headers that differ from the certified one at their height.
    pub equivocations: Vec<SignedHeader>,
    pub headers: Vec<SignedHeader>,
    /// By index in `headers`, each nonzero number of exits that are returns, which take no quota.
    #[borsh(skip)]
    pub return_counts: BTreeMap<u32, u32>,
    /// Applied after the headers.
    pub registry_entry: Option<RegistryEntry>,
    /// Whether a lowered quota in `registry_entry` leaves a carry-over. Releases up to 0.3.0 left none.
    #[borsh(skip)]
    pub carries_over_quota: bool,
    /// Whether this was a [`SerialProposal`], which another replica may have applied with that release.
    #[borsh(skip)]
    pub is_serial: bool,
}

/// The entry of release 0.1.0, which had one proposal in flight.
#[derive(BorshSerialize, BorshDeserialize)]
struct SerialProposal {
    /// The previous checkpoint's sequence and signature, or `None` for the first checkpoint.
    parent: Option<(u64, Signature)>,
    time_ms: u64,
    equivocations: Vec<SignedHeader>,
    headers: Vec<SignedHeader>,
    registry_entry: Option<RegistryEntry>,
}

impl Proposal {
    pub fn to_bytes(&self) -> Vec<u8> {
        if self.carries_over_quota {
            let inner = Self { carries_over_quota: false, ..self.clone() };
            return [vec![CARRY_OVER_TAG], inner.to_bytes()].concat();
        }
        match self.return_counts.is_empty() {
            true => encode(&(COMMAND_TAG, self)),
            false => encode(&(RETURNS_COMMAND_TAG, self, &self.return_counts)),
        }
    }

    /// Decodes the committed `command`, which is applied under `registry_version`.
    pub fn from_bytes(command: &[u8], registry_version: RegistryVersion) -> Self {
        if let [CARRY_OVER_TAG, inner @ ..] = command {
            return Self { carries_over_quota: true, ..Self::from_bytes(inner, registry_version) };
        }
        let convert = |serial: SerialProposal| Self {
            sequence: serial.parent.map_or(1, |(sequence, _)| sequence + 1),
            registry_version,
            signatures: Vec::from_iter(serial.parent),
            time_ms: serial.time_ms,
            equivocations: serial.equivocations,
            headers: serial.headers,
            return_counts: BTreeMap::new(),
            registry_entry: serial.registry_entry,
            carries_over_quota: false,
            is_serial: true,
        };
        let proposal = match command {
            [COMMAND_TAG, proposal @ ..] => decode(proposal),
            [RETURNS_COMMAND_TAG, proposal @ ..] => {
                decode(proposal).map(|(proposal, return_counts)| Self { return_counts, ..proposal })
            }
            _ => decode(command).map(convert),
        };
        proposal.expect("a committed command of no other kind is a checkpoint proposal")
    }
}
