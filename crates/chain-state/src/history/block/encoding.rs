//! The bytes of an [`EpochBlock`]. Each number is coded relative to one that predicts it.

use std::io::{Read, repeat};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::map::{PrunedMap, PrunedNode};
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, Checkpoint, ClaimMode, ClaimedExit, EpochHeader, ExitSummary,
    Hash, Operation, Output, Payment, PaymentFlags, PrunedState, PublicKey, RecordGuard, Reference,
    RegistryVersion, Signature, SignedCheckpoint, SignedOperation, SourceClaims, Terms, TokenId,
    TokenOperation, TransferId, WalletKey, WalletSignature, decode, encode,
};
use foldhash::HashMap;

use super::bit_coder::{BitCoder, BitDecoder, BitEncoder, Dictionary};
use super::{CompactClaims, CompactEpoch, CompactInclusion, EpochBlock};
use crate::rows::decode_extension;

/// A transfer id that starts with a time this close to its epoch's is coded relative to that.
const MAX_ID_TIME_DISTANCE_MS: u64 = 1 << 28;
/// Stands for every action that protocol version 1 lacks.
const VERBATIM_ACTION_TAG: u8 = 3;
/// The bit that announces a guard.
const GUARDED_ACTION_TAG: u8 = 4;
/// The bit that announces a key that is not Ed25519.
const EXTENDED_KEY_TAG: u8 = 8;
/// The bit above an epoch's registry version that announces its extension.
const EXTENSION_TAG: u64 = 1 << u32::BITS;

impl EpochBlock {
    /// Returns `None` if an index is outside its Merkle log.
    pub(super) fn into_bytes(mut self) -> Option<Vec<u8>> {
        let mut coder = BlockCoder { bits: BitEncoder::default(), last: Default::default() };
        coder.code_block(&mut self)?;
        Some(coder.bits.into_bytes())
    }

    pub(super) fn try_from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut coder = BlockCoder { bits: BitDecoder::new(bytes)?, last: Default::default() };
        let mut block = build_zeroed(0)?;
        coder.code_block(&mut block).map(|()| block)
    }
}

/// Returns the value that a decoder fills in: for an enum, the variant with the Borsh `tag`.
fn build_zeroed<T: BorshDeserialize>(tag: u8) -> Option<T> {
    T::deserialize_reader(&mut [tag].as_slice().chain(repeat(0))).ok()
}

struct BlockCoder<C> {
    bits: C,
    last: LastValues,
}

/// The values that were coded last, which predict the next ones.
#[derive(Default)]
struct LastValues {
    chain: ChainId,
    registry_version: RegistryVersion,
    sequence: u64,
    checkpoint_time_ms: u64,
    chain_count: u32,
    checkpoint_index: u32,
    timestamp_ms: u64,
    stored_height: u64,
    valid_until_ms: u64,
    /// By source, the height of its last claimed exit, and the position after that exit.
    sources: HashMap<ChainId, (u64, u64)>,
}

impl<C: BitCoder> BlockCoder<C> {
    fn code_block(&mut self, block: &mut EpochBlock) -> Option<()> {
        let EpochBlock { previous, checkpoints, epochs } = block;
        let PrunedState { header, frontier, balances, nullifiers, exit_cursors } = previous;
        self.code_header(header)?;
        self.code_hashes(frontier)?;
        [balances, nullifiers, exit_cursors].into_iter().try_for_each(|map| self.code_map(map))?;
        self.code_list(checkpoints, Self::code_checkpoint)?;
        self.code_list(epochs, |coder, epoch| coder.code_epoch(epoch, checkpoints))
    }

    /// A flag precedes each item and the end. A decoder's `items` start empty.
    fn code_list<T: BorshDeserialize>(
        &mut self,
        items: &mut Vec<T>,
        mut code_item: impl FnMut(&mut Self, &mut T) -> Option<()>,
    ) -> Option<()> {
        for index in 0.. {
            let mut has_item = index < items.len();
            self.bits.code_flag(&mut has_item)?;
            if !has_item {
                break;
            }
            if index == items.len() {
                items.push(build_zeroed(0)?);
            }
            code_item(self, &mut items[index])?;
        }
        Some(())
    }

    /// Codes which variant `value` is. `tag` is its Borsh tag.
    fn code_variant<T: BorshDeserialize>(&mut self, value: &mut T, tag: u8) -> Option<()> {
        let mut coded_tag = tag;
        self.bits.code_number(&mut coded_tag)?;
        if coded_tag != tag {
            *value = build_zeroed(coded_tag)?;
        }
        Some(())
    }

    /// Codes `number` relative to `base`, and returns it.
    fn code_near(&mut self, number: &mut u32, base: u32) -> Option<u32> {
        let mut wide = u64::from(*number);
        self.bits.code_difference(&mut wide, base.into())?;
        *number = wide.try_into().ok()?;
        Some(*number)
    }

    fn code_hash(&mut self, hash: &mut Hash) -> Option<()> {
        self.bits.code_symbol(Dictionary::Hashes, hash)
    }

    fn code_hashes(&mut self, hashes: &mut Vec<Hash>) -> Option<()> {
        self.code_list(hashes, Self::code_hash)
    }

    fn code_registry_version(&mut self, version: &mut RegistryVersion) -> Option<()> {
        self.last.registry_version.0 =
            self.code_near(&mut version.0, self.last.registry_version.0)?;
        Some(())
    }

    fn code_header(&mut self, header: &mut EpochHeader) -> Option<()> {
        let EpochHeader {
            chain,
            height,
            first_position,
            exit_count,
            epoch_exit_root,
            previous_hash,
            timestamp_ms,
            registry_version,
            stored_height,
            balance_root,
            nullifier_root,
            exit_cursor_root,
            exit_root,
            claim_count,
            claim_root,
            ledger_hash,
        } = header;
        for number in [&mut chain.0, exit_count, claim_count] {
            self.bits.code_number(number)?;
        }
        for number in [&mut height.0, &mut first_position.0, timestamp_ms] {
            self.bits.code_number(number)?;
        }
        self.bits.code_next(&mut stored_height.0, &mut self.last.stored_height)?;
        self.code_registry_version(registry_version)?;
        self.last.chain = *chain;
        (self.last.timestamp_ms, self.last.checkpoint_time_ms) = (*timestamp_ms, *timestamp_ms);
        let roots = [epoch_exit_root, balance_root, nullifier_root, exit_cursor_root, exit_root];
        let mut hashes = roots.into_iter().chain([claim_root, previous_hash, ledger_hash]);
        hashes.try_for_each(|hash| self.code_hash(hash))
    }

    /// A key is coded by its four words, each relative to that of the previous key.
    fn code_map(&mut self, map: &mut PrunedMap) -> Option<()> {
        let mut last_key = 0u128;
        self.code_list(&mut map.nodes, |coder, node| {
            let tag = match node {
                PrunedNode::Hash(_) => 0,
                PrunedNode::Leaf { .. } => 1,
                PrunedNode::Branch { .. } => 2,
            };
            coder.code_variant(node, tag)?;
            let key = match node {
                PrunedNode::Hash(hash) => return coder.code_hash(hash),
                PrunedNode::Leaf { key, value } => coder.bits.code_number(value).map(|()| key)?,
                PrunedNode::Branch { split } => split,
            };
            for shift in (0..u128::BITS).step_by(u32::BITS as usize) {
                let last_word = (last_key >> shift) as u32;
                let mut difference = ((*key >> shift) as u32).wrapping_sub(last_word) as i32 as u64;
                coder.bits.code_difference(&mut difference, 0)?;
                *key |= u128::from(last_word.wrapping_add(difference as u32)) << shift;
            }
            last_key = *key;
            Some(())
        })
    }

    fn code_checkpoint(&mut self, signed: &mut SignedCheckpoint) -> Option<()> {
        let Checkpoint {
            sequence,
            time_ms,
            previous_hash,
            registry_version,
            header_count,
            headers_root: _,
            chain_count,
            network_root,
        } = &mut signed.checkpoint;
        self.bits.code_next(sequence, &mut self.last.sequence)?;
        self.bits.code_next(time_ms, &mut self.last.checkpoint_time_ms)?;
        let mut has_previous_hash = *previous_hash != Hash::default();
        self.bits.code_flag(&mut has_previous_hash)?;
        if has_previous_hash {
            self.bits.code_literal(previous_hash)?;
        }
        self.code_registry_version(registry_version)?;
        self.bits.code_number(header_count)?;
        self.last.chain_count = self.code_near(chain_count, self.last.chain_count)?;
        self.bits.code_literal(network_root)?;
        self.bits.code_literal(&mut signed.signature.0)
    }

    /// Codes an index in `checkpoints`, and returns that checkpoint's header count.
    fn code_checkpoint_index(
        &mut self,
        index: &mut u32,
        checkpoints: &[SignedCheckpoint],
    ) -> Option<u32> {
        self.last.checkpoint_index = self.code_near(index, self.last.checkpoint_index)?;
        Some(checkpoints.get(*index as usize)?.checkpoint.header_count)
    }

    fn code_epoch(
        &mut self,
        epoch: &mut CompactEpoch,
        checkpoints: &[SignedCheckpoint],
    ) -> Option<()> {
        let CompactEpoch {
            timestamp_ms,
            registry_version,
            stored_height,
            claims,
            operations,
            inclusion,
            extension,
        } = epoch;
        self.bits.code_next(timestamp_ms, &mut self.last.timestamp_ms)?;
        let mut tagged_version =
            u64::from(registry_version.0) | if extension.is_empty() { 0 } else { EXTENSION_TAG };
        self.bits.code_difference(&mut tagged_version, self.last.registry_version.0.into())?;
        registry_version.0 = (tagged_version & !EXTENSION_TAG).try_into().ok()?;
        self.last.registry_version = *registry_version;
        if tagged_version & EXTENSION_TAG != 0 {
            self.code_verbatim(extension)?;
        }
        self.bits.code_next(&mut stored_height.0, &mut self.last.stored_height)?;
        self.code_list(
            claims,
            |coder, CompactClaims { checkpoint_index, sources, header_proof }| {
                let header_count = coder.code_checkpoint_index(checkpoint_index, checkpoints)?;
                coder
                    .code_list(sources, |coder, claims| coder.code_source(claims, header_count))?;
                coder.code_hashes(header_proof)
            },
        )?;
        self.code_list(operations, Self::code_operation)?;
        let CompactInclusion {
            checkpoint_index,
            leaf_index,
            is_over_quota,
            proof,
            retirement_proof,
        } = inclusion;
        let header_count = self.code_checkpoint_index(checkpoint_index, checkpoints)?;
        self.bits.code_index(leaf_index, header_count)?;
        self.bits.code_flag(is_over_quota)?;
        self.code_hashes(proof)?;
        self.code_hashes(retirement_proof)
    }

    fn code_source(&mut self, claims: &mut SourceClaims, header_count: u32) -> Option<()> {
        let SourceClaims { leaf_index, is_over_quota, source, exits, exit_proof } = claims;
        let ExitSummary {
            chain,
            height,
            first_position,
            exit_count,
            epoch_exit_root: _,
            state_hash,
        } = source;
        self.bits.code_index(leaf_index, header_count)?;
        self.bits.code_flag(is_over_quota)?;
        self.bits.code_number(&mut chain.0)?;
        let (last_height, mut next_position) =
            self.last.sources.get(chain).copied().unwrap_or_default();
        self.bits.code_difference(&mut height.0, last_height)?;
        self.bits.code_difference(&mut first_position.0, next_position)?;
        self.bits.code_number(exit_count)?;
        self.code_hash(state_hash)?;
        self.code_list(exits, |coder, ClaimedExit { position, range_start, payment }| {
            coder.bits.code_difference(&mut range_start.0, next_position)?;
            coder.bits.code_difference(&mut position.0, range_start.0.max(first_position.0))?;
            next_position = position.next().0;
            let Payment {
                sender,
                recipient,
                token,
                amount,
                transfer_id,
                claim_mode,
                reference,
                terms,
            } = payment;
            coder.bits.code_symbol(Dictionary::Addresses, &mut sender.0)?;
            coder.code_credit(recipient, token, amount)?;
            coder.code_transfer_id(transfer_id)?;
            coder.code_flagged_fields(claim_mode, (terms, reference))
        })?;
        self.last.sources.insert(*chain, (height.0, next_position));
        self.code_hashes(exit_proof)
    }

    fn code_operation(&mut self, signed: &mut SignedOperation) -> Option<()> {
        let SignedOperation { signer, operation, signature } = signed;
        let Operation { chain, transfer_id, valid_until_ms, guard, action } = operation;
        // These precede the tag, so another scheme codes zeros for the one that it lacks.
        let mut key = if let WalletKey::Ed25519(key) = signer { *key } else { PublicKey([0; _]) };
        let mut single =
            if let WalletSignature::Single(it) = signature { *it } else { Signature([0; _]) };
        self.bits.code_symbol(Dictionary::Keys, &mut key.0)?;
        self.bits.code_literal(&mut single.0)?;
        self.code_near(&mut chain.0, self.last.chain.0)?;
        self.code_transfer_id(transfer_id)?;
        self.bits.code_next(valid_until_ms, &mut self.last.valid_until_ms)?;
        let action_tag = match action {
            Action::Withdraw { .. } => 0,
            Action::Transfer { .. } => 1,
            Action::Issue { .. } => 2,
            _ => VERBATIM_ACTION_TAG,
        };
        let mut tag = action_tag | if guard.is_some() { GUARDED_ACTION_TAG } else { 0 };
        tag |= if signer.is_ed25519() { 0 } else { EXTENDED_KEY_TAG };
        self.bits.code_number(&mut tag)?;
        match tag & EXTENDED_KEY_TAG {
            0 => *signer = WalletKey::Ed25519(key),
            _ => self.code_verbatim(signer)?,
        }
        *signature = match signer {
            WalletKey::Threshold(_) => {
                let mut bytes = encode(signature);
                self.code_bytes(&mut bytes)?;
                signer.parse_signature(&bytes)?
            }
            _ => single.into(),
        };
        if tag & GUARDED_ACTION_TAG != 0 {
            let RecordGuard { key, run_id } = &mut **guard.get_or_insert(build_zeroed(0)?);
            self.bits.code_literal(&mut key.0)?;
            self.bits.code_literal(&mut run_id.0)?;
        }
        match tag & !(GUARDED_ACTION_TAG | EXTENDED_KEY_TAG) {
            VERBATIM_ACTION_TAG => return self.code_verbatim(action),
            tag if tag != action_tag => *action = build_zeroed(tag)?,
            _ => {}
        }
        match action {
            Action::Withdraw { outputs } => self.code_list(outputs, |coder, output| {
                let Output { destination, recipient, token, amount, claim_mode, reference, terms } =
                    output;
                coder.bits.code_number(&mut destination.0)?;
                coder.code_credit(recipient, token, amount)?;
                coder.code_flagged_fields(claim_mode, (terms, reference))
            }),
            Action::Transfer { recipient, token, amount } => {
                self.code_credit(recipient, token, amount)
            }
            Action::Issue { recipient, operation } => {
                self.bits.code_symbol(Dictionary::Addresses, &mut recipient.0)?;
                self.code_token_operation(operation)
            }
            _ => None,
        }
    }

    /// Codes the length and the bytes of the encoding of `value`.
    fn code_verbatim<T: BorshSerialize + BorshDeserialize>(&mut self, value: &mut T) -> Option<()> {
        let mut bytes = encode(value);
        self.code_bytes(&mut bytes)?;
        *value = decode(&bytes).ok()?;
        Some(())
    }

    fn code_bytes(&mut self, bytes: &mut Vec<u8>) -> Option<()> {
        let mut length = u16::try_from(bytes.len()).ok()?;
        self.bits.code_number(&mut length)?;
        bytes.resize(length.into(), 0);
        self.bits.code_literal(bytes)
    }

    fn code_token_operation(&mut self, operation: &mut TokenOperation) -> Option<()> {
        let tag = u8::from(matches!(operation, TokenOperation::Mint { .. }));
        self.code_variant(operation, tag)?;
        if let TokenOperation::Create { cap, .. } = operation {
            self.bits.code_number(&mut cap.0)?;
        }
        let (TokenOperation::Create { index, amount, .. } | TokenOperation::Mint { index, amount }) =
            operation;
        self.bits.code_number(index)?;
        self.bits.code_number(&mut amount.0)
    }

    fn code_credit(
        &mut self,
        recipient: &mut Address,
        token: &mut TokenId,
        amount: &mut Amount,
    ) -> Option<()> {
        self.bits.code_symbol(Dictionary::Addresses, &mut recipient.0)?;
        self.bits.code_number(&mut token.issuer.0)?;
        self.bits.code_number(&mut token.index)?;
        self.bits.code_number(&mut amount.0)
    }

    fn code_flagged_fields<T: Terms>(
        &mut self,
        claim_mode: &mut ClaimMode,
        (terms, reference): (&mut T, &mut Option<Reference>),
    ) -> Option<()> {
        let mut flags = PaymentFlags::new(*claim_mode, (*terms, reference.as_ref()));
        self.bits.code_number(&mut flags.0)?;
        *claim_mode = flags.get_claim_mode();
        if flags.is_plain() {
            return Some(());
        }
        let mut bytes = Vec::new();
        terms.write_fields(reference.as_ref(), &mut bytes).ok()?;
        self.code_bytes(&mut bytes)?;
        (*terms, *reference) = decode_extension(flags, &bytes)?;
        Some(())
    }

    fn code_transfer_id(&mut self, id: &mut TransferId) -> Option<()> {
        let mut time_ms = id.get_time_prefix_ms();
        let mut has_time = time_ms.abs_diff(self.last.timestamp_ms) < MAX_ID_TIME_DISTANCE_MS;
        self.bits.code_flag(&mut has_time)?;
        if !has_time {
            return self.bits.code_literal(&mut id.0);
        }
        self.bits.code_difference(&mut time_ms, self.last.timestamp_ms)?;
        *id = id.with_time_prefix(time_ms);
        self.bits.code_literal(&mut id.0[TransferId::TIME_PREFIX_BYTES..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME_MS: u64 = 1_800_000_000_000;

    /// Requires that a block with extreme numbers is restored, and returns its length.
    fn measure_restored_block(id_time_ms: u64) -> usize {
        let mut signed: SignedOperation = build_zeroed(0).unwrap();
        let (recipient, token, amount) = (Address([1; _]), u64::MAX.into(), Amount(u128::MAX));
        signed.operation = Operation {
            chain: ChainId(u32::MAX),
            transfer_id: TransferId([u8::MAX; _]).with_time_prefix(id_time_ms),
            valid_until_ms: 1 << 63,
            action: Action::Transfer { recipient, token, amount },
            guard: None,
        };
        let mut checkpoint: SignedCheckpoint = build_zeroed(0).unwrap();
        (checkpoint.checkpoint.sequence, checkpoint.checkpoint.header_count) = (u64::MAX, u32::MAX);
        let mut epoch: CompactEpoch = build_zeroed(0).unwrap();
        (epoch.timestamp_ms, epoch.operations) = (TIME_MS, vec![signed]);
        epoch.inclusion.retirement_proof = vec![[2; _], [2; _]];
        let mut previous: PrunedState = build_zeroed(0).unwrap();
        let keys = [u128::MAX, 0, 1 << 31, 1 << 127, u64::MAX.into()];
        previous.nullifiers.nodes = keys.map(|key| PrunedNode::Leaf { key, value: !key }).into();
        let block = EpochBlock { previous, checkpoints: vec![checkpoint], epochs: vec![epoch] };
        let (expected, bytes) = (encode(&block), block.into_bytes().unwrap());
        assert_eq!(encode(&EpochBlock::from_bytes(&bytes)), expected);
        bytes.len()
    }

    #[test]
    fn any_transfer_id_is_restored_and_one_with_a_recent_time_takes_fewer_bytes() {
        let [earlier, later, lowest, highest] =
            [TIME_MS - 100, TIME_MS + 100, 0, u64::MAX].map(measure_restored_block);
        assert!(earlier.max(later) + 4 <= lowest.min(highest));
    }
}
