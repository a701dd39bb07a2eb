//! Claim proofs of exits that no source has certified.

use buttonwood_protocol::{
    Address, Amount, Certificate, ChainId, ClaimBundle, ClaimMode, Exit, ExitSummary, Payment,
    PaymentTerms, Position, TokenId, TransferId, hash_checkpoint_leaf,
};

/// The one link between an exit and the aggregator's signature that a forged proof breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Forgery {
    /// The exit is not in the real source header.
    Exit,
    /// The exit is in a made-up header, which is not in the real checkpoint.
    Header,
    /// That header is in a made-up checkpoint, which has the real one's signature. Refusing it
    /// costs a signature verification.
    Checkpoint,
}

pub(crate) fn build_payment(token: TokenId, amount: Amount) -> Payment {
    let (wallet, transfer_id) = (Address([0xee; 20]), TransferId([0xee; 16]));
    let claim_mode = ClaimMode::Automatic;
    Payment {
        sender: wallet,
        recipient: wallet,
        token,
        amount,
        transfer_id,
        claim_mode,
        reference: None,
        terms: PaymentTerms::Final,
    }
}

/// Forges the proof of an exit at `position` of the chain of `certificate`, a real certificate.
pub fn forge_claim(
    forgery: Forgery,
    certificate: &Certificate,
    destination: ChainId,
    position: Position,
    token: TokenId,
) -> ClaimBundle {
    let (mut source, mut inclusion) =
        (certificate.header.compute_summary(), certificate.inclusion.clone());
    let payment = build_payment(token, Amount(1));
    let exit = Exit { source: source.chain, position, range_start: position, destination, payment };
    if forgery != Forgery::Exit {
        let epoch_exit_root = exit.compute_leaf_hash();
        source = ExitSummary { first_position: position, exit_count: 1, epoch_exit_root, ..source };
    }
    if forgery == Forgery::Checkpoint {
        let checkpoint = &mut inclusion.checkpoint.checkpoint;
        checkpoint.header_count = 1;
        checkpoint.headers_root = hash_checkpoint_leaf(&source.compute_header_hash(), false);
        (inclusion.leaf_index, inclusion.is_over_quota, inclusion.proof) = (0, false, Vec::new());
    }
    let exits = vec![(&exit).into()];
    ClaimBundle { destination, source, inclusion, exits, exit_proof: Vec::new() }
}
