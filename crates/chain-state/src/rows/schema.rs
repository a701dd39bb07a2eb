//! The tables that hold an epoch's operations and claims, and their rows.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimedExit, EpochExtension, Operation, Output, OutputTerms,
    Payment, PaymentFlags, PaymentTerms, Position, PublicKey, RecordGuard, RegistryVersion,
    Signature, SignedOperation, TokenId, TransferId, WalletKey, WalletSignature, compute_addresses,
    decode, encode,
};

use super::extension::{DecodedFields, Extension};
use super::table::{Row, Table, TableDirectory, TableShape, split_header};
use super::{RowError, require};
use crate::zero_runs::{pack_zero_runs, unpack_zero_runs};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ItemsHeader {
    pub chain: ChainId,
    pub timestamp_ms: u64,
    pub registry_version: RegistryVersion,
    pub extension: EpochExtension,
    pub(super) tables: Vec<TableShape>,
}

pub struct ItemTables {
    pub(super) chain: ChainId,
    pub(super) timestamp_ms: u64,
    /// In order of their first exit. Those without an exit follow, in execution order.
    pub(super) operations: Table<OperationRow, 5>,
    /// In execution order.
    pub(super) order: Table<OrderRow, 1>,
    /// In order of position, without the exits that the epoch derives for its returns.
    pub(super) exits: Table<ExitRow, 8>,
    /// In the order of `claim_root`.
    pub(super) credits: Table<CreditRow, 8>,
    /// One for each `SourceClaims`.
    pub(super) sources: Table<SourceRow, 3>,
    /// The packed `Vec<CheckpointClaims>` without its exits, unless that is empty.
    pub(super) proofs: Table<u8, 0>,
    /// Each packed [`Escape`], in the order of the operation rows.
    pub(super) escapes: Table<u8, 0>,
    /// The bytes of each [`Extension`]: those of the exit rows, then those of the credit rows.
    pub(super) extensions: Table<u8, 0>,
    byte_count: usize,
}

impl ItemTables {
    pub fn open(header: &ItemsHeader) -> Result<Self, RowError> {
        let mut directory = TableDirectory::new(&header.tables);
        Ok(Self {
            chain: header.chain,
            timestamp_ms: header.timestamp_ms,
            operations: directory.open_next()?,
            order: directory.open_next()?,
            exits: directory.open_next()?,
            credits: directory.open_next()?,
            sources: directory.open_next()?,
            proofs: directory.open_next()?,
            escapes: directory.open_next()?,
            extensions: directory.open_next()?,
            byte_count: directory.into_byte_count()?,
        })
    }
}

/// The section of an entry that is history, read in place.
pub struct ItemRows<'a> {
    pub header: ItemsHeader,
    pub(super) tables: ItemTables,
    /// The tables, followed by the header.
    pub(super) section: &'a [u8],
}

impl<'a> ItemRows<'a> {
    pub(crate) fn open(section: &'a [u8]) -> Result<Self, RowError> {
        let (header, body) = split_header(section)?;
        let tables = ItemTables::open(&header)?;
        require(tables.byte_count == body.len(), "the item tables do not fill their section")?;
        Ok(Self { header, tables, section })
    }
}

/// Of any operation but an Ed25519 wallet's withdrawal with one output and no guard.
pub struct Escape {
    /// Present exactly if the row has an escaped key.
    pub authorization: Option<(WalletKey, WalletSignature)>,
    pub action: EscapedAction,
    /// Its bytes follow those of the action, without a tag.
    pub guard: Option<RecordGuard>,
}

impl Escape {
    pub fn pack_into(&self, table: &mut Vec<u8>) {
        let mut bytes = self.authorization.as_ref().map(encode).unwrap_or_default();
        self.action.serialize(&mut bytes).expect("a vector takes any bytes");
        bytes.extend(self.guard.iter().flat_map(encode));
        pack_zero_runs(&bytes, table);
    }

    pub fn unpack_from(packed: &[u8], row: &OperationRow) -> Result<Self, RowError> {
        let escape = unpack_zero_runs(packed).and_then(|bytes| {
            let (mut remaining, mut authorization) = (&bytes[..], None);
            if row.has_escaped_key() {
                let key = WalletKey::deserialize(&mut remaining).ok()?;
                let signature = WalletSignature::read_from(&mut remaining, &key).ok()?;
                authorization = Some((key, signature));
            }
            let action = EscapedAction::deserialize(&mut remaining).ok()?;
            let guard = (!remaining.is_empty()).then(|| decode(remaining)).transpose().ok()?;
            Some(Self { authorization, action, guard })
        });
        escape.ok_or(RowError::Malformed("an escape does not decode"))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum EscapedAction {
    /// A withdrawal, by the exit row of each output.
    Outputs(Vec<u32>),
    /// An action without outputs.
    Verbatim(Action),
}

#[inline(always)]
fn read_field<const N: usize>(fields: &[u8], offset: usize) -> [u8; N] {
    *fields[offset..].first_chunk().expect("the field is within FIELD_BYTES")
}

#[inline(always)]
pub fn build_token(issuer: u128, index: u128) -> TokenId {
    TokenId { issuer: ChainId(issuer as u32), index: index as u32 }
}

#[derive(Clone)]
pub struct OperationRow {
    pub valid_until_ms: u64,
    /// Without an escape, the index of its exit row less that of this row.
    pub exit_distance: u32,
    /// In the table of escapes. It is empty for an operation without an [`Escape`].
    pub escape: Range<u32>,
    pub signer: SignerFields,
    pub transfer_id: TransferId,
}

/// An Ed25519 key and its signature. For an escaped key, its address and the committed signature.
#[derive(Clone, Copy, PartialEq)]
pub struct SignerFields {
    /// 1 for an escaped key, and otherwise 0.
    pub form: u8,
    pub key: PublicKey,
    pub signature: Signature,
}

impl SignerFields {
    #[inline(always)]
    pub fn new(signed: &SignedOperation) -> Self {
        match signed.get_ed25519_parts() {
            Some((key, signature)) => Self { form: 0, key, signature: *signature },
            None => Self::from_escaped_key(signed),
        }
    }

    #[cold]
    fn from_escaped_key(signed: &SignedOperation) -> Self {
        let (Address(address), mut key) = (signed.compute_sender(), PublicKey([0; _]));
        key.0[..address.len()].copy_from_slice(&address);
        Self { form: 1, key, signature: signed.compute_committed_signature() }
    }
}

/// Returns the sender of each of `rows`, in a batch.
#[inline]
pub fn compute_senders(rows: impl Iterator<Item = OperationRow>) -> Vec<Address> {
    let mut stored_senders = Vec::new();
    let mut senders = compute_addresses(rows.enumerate().map(|(index, row)| {
        if row.has_escaped_key() {
            stored_senders.push((index, Address(read_field(&row.signer.key.0, 0))));
        }
        row.signer.key
    }));
    stored_senders.into_iter().for_each(|(index, sender)| senders[index] = sender);
    senders
}

impl OperationRow {
    #[inline(always)]
    pub fn has_escaped_key(&self) -> bool {
        self.signer.form != 0
    }

    /// `authorization` and `guard` are those of the row's escape.
    pub fn to_operation(
        &self,
        chain: ChainId,
        action: Action,
        (authorization, guard): (Option<(WalletKey, WalletSignature)>, Option<RecordGuard>),
    ) -> SignedOperation {
        let Self {
            transfer_id, valid_until_ms, signer: SignerFields { key, signature, .. }, ..
        } = *self;
        let operation =
            Operation { chain, transfer_id, valid_until_ms, guard: guard.map(Box::new), action };
        let (signer, signature) =
            authorization.unwrap_or((WalletKey::Ed25519(key), signature.into()));
        SignedOperation { signer, operation, signature }
    }
}

impl Row<5> for OperationRow {
    const FIELD_BYTES: usize = 112;

    #[inline(always)]
    fn get_numbers(&self) -> [u128; 5] {
        let Self { valid_until_ms, exit_distance, escape: Range { start, end }, .. } = *self;
        [
            valid_until_ms.into(),
            exit_distance.into(),
            start.into(),
            (end - start).into(),
            self.signer.form.into(),
        ]
    }

    #[inline(always)]
    fn write_fields(&self, fields: &mut [u8]) {
        fields[..32].copy_from_slice(&self.signer.key.0);
        fields[32..48].copy_from_slice(&self.transfer_id.0);
        fields[48..].copy_from_slice(&self.signer.signature.0);
    }

    #[inline(always)]
    fn from_parts(
        [valid_until_ms, distance, start, length, form]: [u128; 5],
        fields: &[u8],
    ) -> Self {
        Self {
            valid_until_ms: valid_until_ms as u64,
            exit_distance: distance as u32,
            escape: start as u32..(start as u32).saturating_add(length as u32),
            signer: SignerFields {
                form: form as u8,
                key: PublicKey(read_field(fields, 0)),
                signature: Signature(read_field(fields, 48)),
            },
            transfer_id: TransferId(read_field(fields, 32)),
        }
    }
}

/// The index of an operation row.
#[derive(Clone, Copy)]
pub struct OrderRow(pub u32);

impl Row<1> for OrderRow {
    #[inline(always)]
    fn get_numbers(&self) -> [u128; 1] {
        [self.0.into()]
    }

    #[inline(always)]
    fn from_parts([index]: [u128; 1], _: &[u8]) -> Self {
        Self(index as u32)
    }
}

/// One output of a withdrawal.
#[derive(Clone, Copy)]
pub struct ExitRow {
    /// The index of this row less that of its operation row.
    pub operation_distance: u32,
    pub destination: ChainId,
    pub token: TokenId,
    pub amount: Amount,
    pub flags: PaymentFlags,
    pub extension: Extension,
    pub recipient: Address,
}

impl ExitRow {
    #[inline(always)]
    pub fn to_output(self, (terms, reference): DecodedFields<OutputTerms>) -> Output {
        let Self { destination, recipient, token, amount, flags, .. } = self;
        Output {
            destination,
            recipient,
            token,
            amount,
            claim_mode: flags.get_claim_mode(),
            reference,
            terms,
        }
    }
}

impl Row<8> for ExitRow {
    const FIELD_BYTES: usize = 20;

    #[inline(always)]
    fn get_numbers(&self) -> [u128; 8] {
        let Self { operation_distance, destination, token, amount, flags, extension, .. } = *self;
        let (issuer, index) = (token.issuer.0.into(), token.index.into());
        [
            operation_distance.into(),
            destination.0.into(),
            issuer,
            index,
            amount.0,
            flags.0.into(),
            extension.offset.into(),
            extension.length.into(),
        ]
    }

    #[inline(always)]
    fn write_fields(&self, fields: &mut [u8]) {
        fields.copy_from_slice(&self.recipient.0);
    }

    #[inline(always)]
    fn from_parts(numbers: [u128; 8], fields: &[u8]) -> Self {
        let [distance, destination, issuer, index, amount, flags, offset, length] = numbers;
        Self {
            operation_distance: distance as u32,
            destination: ChainId(destination as u32),
            token: build_token(issuer, index),
            amount: Amount(amount),
            flags: PaymentFlags(flags as u8),
            extension: Extension { offset: offset as u32, length: length as u32 },
            recipient: Address(read_field(fields, 0)),
        }
    }
}

#[derive(Clone, Copy)]
pub struct CreditRow {
    /// Its position less the first position of its source's epoch.
    exit_index: u64,
    /// Its position less its `range_start`.
    range_length: u64,
    token: TokenId,
    amount: Amount,
    pub flags: PaymentFlags,
    pub extension: Extension,
    sender: Address,
    pub recipient: Address,
    transfer_id: TransferId,
}

impl CreditRow {
    #[inline(always)]
    pub fn new(exit: &ClaimedExit, first_position: Position, extension: Extension) -> Self {
        let Payment { sender, recipient, token, amount, transfer_id, claim_mode, .. } =
            exit.payment;
        Self {
            exit_index: exit.position.0.wrapping_sub(first_position.0),
            range_length: exit.position.0.wrapping_sub(exit.range_start.0),
            token,
            amount,
            flags: PaymentFlags::new(claim_mode, exit.payment.get_optional_fields()),
            extension,
            sender,
            recipient,
            transfer_id,
        }
    }

    #[inline(always)]
    pub fn to_claimed_exit(
        self,
        first_position: Position,
        (terms, reference): DecodedFields<PaymentTerms>,
    ) -> ClaimedExit {
        let Self { sender, recipient, token, amount, transfer_id, flags, .. } = self;
        let (position, claim_mode) =
            (first_position.0.wrapping_add(self.exit_index), flags.get_claim_mode());
        ClaimedExit {
            position: Position(position),
            range_start: Position(position.wrapping_sub(self.range_length)),
            payment: Payment {
                sender,
                recipient,
                token,
                amount,
                transfer_id,
                claim_mode,
                reference,
                terms,
            },
        }
    }
}

impl Row<8> for CreditRow {
    const FIELD_BYTES: usize = 56;

    #[inline(always)]
    fn get_numbers(&self) -> [u128; 8] {
        let Self { exit_index, range_length, token, amount, flags, extension, .. } = *self;
        let (issuer, index) = (token.issuer.0.into(), token.index.into());
        [
            exit_index.into(),
            range_length.into(),
            issuer,
            index,
            amount.0,
            flags.0.into(),
            extension.offset.into(),
            extension.length.into(),
        ]
    }

    #[inline(always)]
    fn write_fields(&self, fields: &mut [u8]) {
        fields[..20].copy_from_slice(&self.sender.0);
        fields[20..40].copy_from_slice(&self.recipient.0);
        fields[40..].copy_from_slice(&self.transfer_id.0);
    }

    #[inline(always)]
    fn from_parts(numbers: [u128; 8], fields: &[u8]) -> Self {
        let [exit_index, range_length, issuer, index, amount, flags, offset, length] = numbers;
        Self {
            exit_index: exit_index as u64,
            range_length: range_length as u64,
            token: build_token(issuer, index),
            amount: Amount(amount),
            flags: PaymentFlags(flags as u8),
            extension: Extension { offset: offset as u32, length: length as u32 },
            sender: Address(read_field(fields, 0)),
            recipient: Address(read_field(fields, 20)),
            transfer_id: TransferId(read_field(fields, 40)),
        }
    }
}

/// What completes the credits against one source header, so that reading them needs no proof.
#[derive(Clone, Copy)]
pub struct SourceRow {
    /// One past the index of its last credit row.
    pub credit_end: u32,
    pub chain: ChainId,
    pub first_position: Position,
}

impl Row<3> for SourceRow {
    fn get_numbers(&self) -> [u128; 3] {
        [self.credit_end.into(), self.chain.0.into(), self.first_position.0.into()]
    }

    fn from_parts([credit_end, chain, first_position]: [u128; 3], _: &[u8]) -> Self {
        Self {
            credit_end: credit_end as u32,
            chain: ChainId(chain as u32),
            first_position: Position(first_position as u64),
        }
    }
}
