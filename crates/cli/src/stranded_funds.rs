//! Finds the funds that the retirement of a closed chain would strand.
//!
//! The chain's uncertified epochs need no check. A retirement voids them, so their debits are among the
//! file's holdings, and their credits among its gaps.

use std::collections::BTreeMap;

use buttonwood_audit::{RetirementFile, is_in_gaps};
use buttonwood_client::{ApiError, Client};
use buttonwood_protocol::{ChainId, ClaimBundle, EpochHeader, Exit, Gap, NullifierSet};
use futures::{StreamExt, TryStreamExt, stream};

use crate::retirement::MAX_CONCURRENT_CHAINS;

/// From the retirement file of a chain that is retired already.
pub struct RetiredChain {
    /// The positions of the closed chain that it has not claimed.
    pub gaps: Vec<Gap>,
    pub unclaimed_exits: Vec<ClaimBundle>,
}

pub fn list_gaps(nullifiers: &mut NullifierSet, source: ChainId) -> Vec<Gap> {
    nullifiers.list_gaps(source).expect("the whole nullifier set is in memory")
}

/// Describes the exits to `destination` that satisfy `is_selected`, if there are any.
fn describe_exits(
    bundles: &[ClaimBundle],
    destination: ChainId,
    is_selected: impl Fn(&Exit) -> bool,
) -> Option<String> {
    let bundles = bundles.iter().filter(|bundle| bundle.destination == destination);
    let mut exits = bundles.flat_map(ClaimBundle::iterate_exits).filter(is_selected);
    let position = exits.next()?.position;
    Some(format!("{}, first at position {position}", 1 + exits.count()))
}

/// Returns each cause with its remedy. `nullifiers` are those of `file` and of `final_header`.
///
/// An exit that `file` omits was credited or returned before the search for returns, so none is missed.
pub async fn list_stranded_funds(
    client: &Client,
    (file, final_header): (&RetirementFile, &EpochHeader),
    mut nullifiers: NullifierSet,
    earlier_chains: &BTreeMap<ChainId, RetiredChain>,
) -> Vec<String> {
    let (chain, registry, mut causes) = (final_header.chain, client.get_registry(), Vec::new());
    if !file.holdings.is_empty() || file.header.balance_root != final_header.balance_root {
        causes.push(format!(
            "The file does not show that chain {chain} is empty; resume it, let it certify what it has \
             committed, and sweep it"
        ));
    }
    if file.header.get_next_position() != final_header.get_next_position() {
        let height = file.header.height;
        causes.push(format!("The file lacks the exits after height {height}; use later exports"));
    }
    let mut sources = Vec::new();
    for other in (0..registry.get_chain_count()).map(ChainId).filter(|it| *it != chain) {
        let gaps = list_gaps(&mut nullifiers, other);
        if !registry.is_chain_retired(other) {
            let is_returnable = |exit: &Exit| exit.payment.terms.is_returnable();
            if let Some(exits) = describe_exits(&file.unclaimed_exits, other, is_returnable) {
                causes.push(format!(
                    "Chain {other} is not known to have claimed returnable exits ({exits}), which it may \
                     refuse or which may expire; `claim` them there"
                ));
            }
            // A closed destination may be retired later, and a retired source gets no refund.
            let is_plain = |exit: &Exit| registry.is_chain_closed(other) && !is_returnable(exit);
            if let Some(exits) = describe_exits(&file.unclaimed_exits, other, is_plain) {
                causes.push(format!(
                    "Closed chain {other} is not known to have claimed exits ({exits}), which its retirement \
                     would refund; retire it first, or resume it and `claim` them there"
                ));
            }
            // Only an upgraded chain returns. The file keeps every exit to a chain without replicas.
            if registry.is_chain_upgraded(other) && !registry.lacks_replicas(other) {
                sources.push((other, gaps));
            }
            continue;
        }
        let Some(earlier) = earlier_chains.get(&other) else {
            causes.push(format!(
                "The transfers to and from retired chain {other} are unchecked; pass its retirement file \
                 with --earlier-file"
            ));
            continue;
        };
        let refund_gaps = list_gaps(&mut nullifiers, other.to_refund_source());
        let is_refundable = |exit: &Exit| {
            !exit.payment.terms.is_return()
                && is_in_gaps(&earlier.gaps, exit.position)
                && is_in_gaps(&refund_gaps, exit.position)
        };
        if let Some(exits) = describe_exits(&file.unclaimed_exits, other, is_refundable) {
            causes.push(format!(
                "Exits to retired chain {other} are not refunded ({exits}); resume chain {chain}, run \
                 `refund` with the file of chain {other}, and sweep"
            ));
        }
        let is_unclaimed = |exit: &Exit| is_in_gaps(&gaps, exit.position);
        if let Some(exits) = describe_exits(&earlier.unclaimed_exits, chain, is_unclaimed) {
            causes.push(format!(
                "Exits of retired chain {other} are not claimed ({exits}); resume chain {chain}, run \
                 `refund` with the file of chain {other}, and sweep"
            ));
        }
    }
    let searches = stream::iter(sources).map(|(source, gaps)| async move {
        match count_returns(client, source, chain, gaps).await {
            Ok(0) => None,
            Ok(count) => Some(format!(
                "Chain {source} has sent returns that are not credited ({count}); resume chain {chain}, \
                 wait for their credits, and sweep it"
            )),
            Err(error) => Some(format!(
                "Chain {source} may have sent returns, and cannot list them ({error}); start or resume it"
            )),
        }
    });
    let results: Vec<_> = searches.buffered(MAX_CONCURRENT_CHAINS).collect().await;
    causes.extend(results.into_iter().flatten());
    causes
}

async fn count_returns(
    client: &Client,
    source: ChainId,
    destination: ChainId,
    gaps: Vec<Gap>,
) -> Result<usize, ApiError> {
    let add_returns = |count, bundle: ClaimBundle| async move {
        Ok(count + bundle.exits.iter().filter(|exit| exit.payment.terms.is_return()).count())
    };
    client.stream_exits(source, destination, gaps).try_fold(0, add_returns).await
}
