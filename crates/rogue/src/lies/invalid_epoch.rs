//! Builds the witness and header of each lie. Each breaks exactly one rule.

use buttonwood_client::GetClaimProof;
use buttonwood_merkle::log::{Frontier, compute_root};
use buttonwood_merkle::map::{MerkleMap, NoSource};
use buttonwood_protocol::{
    Amount, ChainId, CheckpointClaims, ClaimBundle, EpochHeader, Exit, Gap, Position, SourceClaims,
    TokenId, TokenOperation, Withdrawal, Witness, encode, hash_epoch_exits,
};

use super::{Liar, Lie};
use crate::RogueError;
use crate::forgery::{Forgery, build_payment, forge_claim};

const DAY_MS: u64 = 86_400_000;
const ALREADY_CLAIMED: &str = "are not all unclaimed";

/// Who must refuse a lie, with a part of the refusal's text.
#[derive(Clone, Copy, Debug)]
pub(super) enum Refuser {
    /// The aggregator then misses the attestations.
    Checker(&'static str),
    /// A checker has no state or clock, so it attests the witness.
    Aggregator(&'static str),
    Both(&'static str),
}

pub(super) struct InvalidEpoch {
    pub witness: Witness,
    pub header: EpochHeader,
    pub refuser: Refuser,
}

fn convert_to_claims(bundle: ClaimBundle) -> Vec<CheckpointClaims> {
    let ClaimBundle { source, inclusion, exits, exit_proof, .. } = bundle;
    let (leaf_index, is_over_quota) = (inclusion.leaf_index, inclusion.is_over_quota);
    let sources = vec![SourceClaims { leaf_index, is_over_quota, source, exits, exit_proof }];
    vec![CheckpointClaims {
        checkpoint: inclusion.checkpoint,
        sources,
        header_proof: inclusion.proof,
    }]
}

/// Returns the header that `witness` asks for: it commits to the exits and credits whether or not
/// they are allowed, with every `range_start` equal to its position, and leaves the maps unchanged.
fn build_unchecked_header(Witness { previous, input, .. }: &Witness) -> EpochHeader {
    let (chain, first_position) = (previous.header.chain, previous.header.get_next_position());
    let positions = (first_position.0..).map(Position);
    let exits = positions.zip(&input.withdrawals).map(|(position, withdrawal)| {
        let Withdrawal { destination, payment } = *withdrawal;
        Exit { source: chain, position, range_start: position, destination, payment }
    });
    let credits = input.claims.iter().flat_map(|claims| &claims.sources).flat_map(|claims| {
        claims.exits.iter().map(|exit| exit.to_exit(claims.source.chain, chain))
    });
    let exit_leaves = Vec::from_iter(exits.map(|exit| exit.compute_leaf_hash()));
    let claim_leaves = Vec::from_iter(credits.map(|exit| exit.compute_leaf_hash()));
    let (exit_count, epoch_exit_root) = (exit_leaves.len() as u32, compute_root(&exit_leaves));
    let frontier = Frontier::from_peaks(previous.header.height.0, previous.frontier.clone());
    let mut frontier = frontier.expect("the frontier is the chain's own");
    frontier.append(hash_epoch_exits(first_position, exit_count, &epoch_exit_root));
    EpochHeader {
        height: previous.header.height.next(),
        first_position,
        exit_count,
        epoch_exit_root,
        previous_hash: previous.header.compute_hash(),
        timestamp_ms: input.timestamp_ms,
        registry_version: input.registry_version,
        stored_height: input.stored_height,
        exit_root: frontier.compute_root(),
        claim_count: claim_leaves.len() as u32,
        claim_root: compute_root(&claim_leaves),
        ledger_hash: buttonwood_merkle::hash_parts(&[&encode(input)]),
        ..previous.header.clone()
    }
}

impl Liar {
    /// Returns `None` while the network has no exit that `lie` needs.
    pub(super) async fn build_invalid_epoch(
        &mut self,
        lie: Lie,
    ) -> Result<Option<InvalidEpoch>, RogueError> {
        use Refuser::{Aggregator, Both, Checker};
        let chain = self.hub.chain;
        let other_chain = self.iterate_other_chains().next().ok_or_else(|| {
            RogueError::NotPerformed(format!("lie {lie} needs a chain_count of at least 2"))
        })?;
        let own_index = self.genesis.tokens.first().map_or(0, |token| token.index);
        let own_token = TokenId { issuer: chain, index: own_index };
        let mut held_tokens = self.genesis.allocations.iter().map(|allocation| allocation.token);
        let foreign_token = held_tokens.find(|token| token.issuer != chain);
        let foreign_token = foreign_token.unwrap_or(TokenId { issuer: other_chain, index: 0 });
        let build_withdrawal = |token, amount| Withdrawal {
            destination: other_chain,
            payment: build_payment(token, amount),
        };

        let mut input = self.state.build_empty_input();
        let refuser = match lie {
            Lie::Overdraw | Lie::OverdrawOwnToken => {
                let token = if lie == Lie::Overdraw { foreign_token } else { own_token };
                let balance = self.state.state.balances.get_balance(token, &self.state.nodes);
                let amounts = [balance.expect("every node is stored"), Amount(1)].into_iter();
                let amounts = amounts.filter(|amount| *amount != Amount::ZERO);
                input.withdrawals.extend(amounts.map(|amount| build_withdrawal(token, amount)));
                Checker("withdraws more of token")
            }
            Lie::MintPastCap => {
                let supply = self.state.state.balances.get_supply(own_token, &self.state.nodes);
                let index = own_index;
                input.token_operations = vec![
                    match supply.expect("every node is stored") {
                        Some(supply) => TokenOperation::Mint {
                            index,
                            amount: Amount(supply.cap.0 - supply.issued.0),
                        },
                        None => TokenOperation::Create { index, amount: Amount(1), cap: Amount(1) },
                    },
                    TokenOperation::Mint { index, amount: Amount(1) },
                ];
                Checker("would pass the supply cap")
            }
            Lie::DoubleClaim if self.latest_claims.is_empty() => return Ok(None),
            Lie::DoubleClaim => {
                input.claims.clone_from(&self.latest_claims);
                Checker(ALREADY_CLAIMED)
            }
            Lie::ClaimUncertifiedRoot | Lie::ClaimForgedCheckpoint => {
                let (forgery, cause) = match lie {
                    Lie::ClaimUncertifiedRoot => (Forgery::Header, "is not included in checkpoint"),
                    _ => (Forgery::Checkpoint, "is not signed by this network's aggregator"),
                };
                let certificate = self.client.get_certificate(other_chain, None).await?;
                let position =
                    self.state.find_gap(other_chain, Position(Gap::OPEN_END.0 - 1)).start;
                let bundle = forge_claim(forgery, &certificate, chain, position, foreign_token);
                input.claims = convert_to_claims(bundle);
                Checker(cause)
            }
            Lie::ClaimForeignExit => {
                let Some((bundle, is_spent)) = self.find_foreign_exit().await? else {
                    return Ok(None);
                };
                input.claims = convert_to_claims(bundle);
                Checker(if is_spent { ALREADY_CLAIMED } else { "exits are not included in epoch" })
            }
            Lie::RewriteExitTree => Aggregator("does not extend the chain's certified header"),
            Lie::WrongRangeStart => {
                let (index, amount) = (u32::MAX, Amount(1));
                input.token_operations.push(TokenOperation::Create { index, amount, cap: amount });
                input.withdrawals.push(build_withdrawal(TokenId { issuer: chain, index }, amount));
                Checker("does not match the exit_cursor_root")
            }
            Lie::FutureTimestamp => {
                input.timestamp_ms += DAY_MS;
                Aggregator("is after the last checkpoint's time")
            }
            Lie::PastTimestamp => {
                let Some(timestamp_ms) = input.timestamp_ms.checked_sub(1) else { return Ok(None) };
                input.timestamp_ms = timestamp_ms;
                Checker("timestamp_ms is below that of the previous header")
            }
            Lie::UnknownRegistryVersion => {
                input.registry_version.0 = u32::MAX;
                Both("version 4294967295")
            }
            Lie::Equivocate | Lie::Flood | Lie::ReadSlowly | Lie::ReadNever => {
                unreachable!("lie {lie} has no invalid epoch")
            }
        };
        let (_, mut witness) = self.state.try_input(input);
        match lie {
            Lie::RewriteExitTree => rewrite_exit_tree(&mut witness),
            Lie::WrongRangeStart => replace_exit_cursors(&mut witness),
            _ => {}
        }
        let header = match witness.execute() {
            Ok(epoch) => epoch.header,
            Err(_) => build_unchecked_header(&witness),
        };
        Ok(Some(InvalidEpoch { witness, header, refuser }))
    }

    pub(super) fn iterate_other_chains(&self) -> impl Iterator<Item = ChainId> + use<> {
        let (chain, count) = (self.hub.chain.0, self.hub.context.registry.get().get_chain_count());
        (1..count).map(move |offset| ChainId((chain + offset) % count))
    }

    /// Returns another chain's latest exit, if it goes to a third chain, and whether its range is
    /// spent here. It prefers an unspent one, of which only the destination is wrong.
    async fn find_foreign_exit(&mut self) -> Result<Option<(ClaimBundle, bool)>, RogueError> {
        let mut spent_exit = None;
        for source in self.iterate_other_chains() {
            let next_position = self.hub.get_chain_view(source).await.header.get_next_position();
            let genesis = &self.node.genesis.chains[source.0 as usize];
            if next_position == genesis.first_header.first_position {
                continue;
            }
            let position = Position(next_position.0 - 1);
            let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
            let bundle = self.client.get_claim_proof(source, request).await?.bundle;
            if bundle.destination == self.hub.chain {
                continue;
            }
            if self.state.find_gap(source, position).start <= bundle.exits[0].range_start {
                return Ok(Some((bundle, false)));
            }
            spent_exit = Some((bundle, true));
        }
        Ok(spent_exit)
    }
}

/// Replaces the oldest subtree, and makes the previous header agree with it.
fn rewrite_exit_tree(Witness { previous, .. }: &mut Witness) {
    previous.frontier[0][0] ^= 1;
    let frontier = Frontier::from_peaks(previous.header.height.0, previous.frontier.clone());
    previous.header.exit_root = frontier.expect("the number of peaks is unchanged").compute_root();
}

/// A checker derives each `range_start` from the exit cursors, so a chain can only misstate those.
fn replace_exit_cursors(Witness { previous, .. }: &mut Witness) {
    let mut cursors = MerkleMap::default();
    cursors.put(0, 1, &NoSource).expect("the map is in memory");
    cursors.start_recording();
    cursors.get(0, &NoSource).expect("the map is in memory");
    previous.exit_cursors = cursors.finish_recording();
}
