//! A source's search for the destinations of a wallet's incoming transfers.

use buttonwood_messages::listing::SearchExitDestinations;
use buttonwood_protocol::{Action, Address, Amount, ClaimMode, Output, OutputTerms};
use buttonwood_simulation::{Cluster, Configuration, get_token};

use crate::support::*;

#[test]
fn a_search_pages_past_a_flood_of_colliding_exits() {
    let mut cluster = Cluster::start(Configuration::new(1));
    let chains = cluster.run_as_operator("searching", |client| async move {
        // With destination 1, these addresses have the same 32-bit tag in the index of recipients.
        let (recipient, mut colliding_wallet) = (Address([0x11; 20]), Address([0x11; 20]));
        colliding_wallet.0[..8].copy_from_slice(&0xff76_472e_0000_0000_u64.to_be_bytes());
        for (recipient, count) in
            [(recipient, 1)].into_iter().chain([(colliding_wallet, 1_000); 66])
        {
            let (token, claim_mode) = (get_token(SOURCE), ClaimMode::Manual);
            let output = Output {
                destination: DESTINATION,
                recipient,
                token,
                amount: Amount(1),
                claim_mode,
                reference: None,
                terms: OutputTerms::Final,
            };
            let action = Action::Withdraw { outputs: vec![output; count] };
            let signed = client.sign_action(SOURCE, 0, u64::MAX, action);
            assert_eq!(client.submit_operations(vec![signed]).await.len(), 1);
        }
        let (mut chains, mut start) = (Vec::new(), None);
        loop {
            let call = SearchExitDestinations { recipient, start };
            let page = client.retry_call(SOURCE, call).await.unwrap();
            assert!(!page.is_partial);
            chains.push(page.chains);
            start = page.next;
            if start.is_none() {
                return chains;
            }
        }
    });
    assert!(chains.len() > 1, "one call has read every colliding exit");
    assert_eq!(chains.concat(), [DESTINATION]);
}
