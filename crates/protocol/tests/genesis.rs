//! The rules of a network's genesis and of a chain's, and positions read from a pruned map.

use buttonwood_merkle::map::{MerkleMap, PrunedNode};
use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal};
use buttonwood_protocol::*;

fn start_network() -> TestNetwork {
    TestNetwork::new(2, Amount(10), Position(7))
}

#[test]
fn a_first_header_may_set_only_its_position_balances_and_ledger_hash() {
    let genesis = start_network().genesis;
    let header = &genesis.chains[1].first_header;
    for index in 0..encode(header).len() {
        let mut bytes = encode(header);
        bytes[index] ^= 1;
        let changed: EpochHeader = decode(&bytes).unwrap();
        let is_allowed = (changed.first_position, changed.balance_root, changed.ledger_hash)
            != (header.first_position, header.balance_root, header.ledger_hash);
        let mut genesis = genesis.clone();
        genesis.chains[1].first_header = changed;
        let expected = (!is_allowed).then_some(RegistryError::InvalidFirstHeader(ChainId(1)));
        assert_eq!(Registry::from_genesis(&genesis).err(), expected, "byte {index}");
    }
}

#[test]
fn a_listed_token_needs_its_issuer_in_the_genesis() {
    let mut genesis = start_network().genesis;
    genesis
        .listed_tokens
        .push(TokenListing::new_indivisible(TokenId { issuer: ChainId(2), index: 0 }));
    let expected = RegistryError::UnknownChain(ChainId(2));
    assert_eq!(Registry::from_genesis(&genesis).err(), Some(expected));
}

#[test]
fn a_chain_genesis_needs_ascending_tokens_within_their_caps() {
    let find_error = |tokens: &[(u32, u128)]| {
        let tokens = tokens.iter().map(|&(index, issued)| GenesisToken {
            index,
            supply: TokenSupply { issued: Amount(issued), cap: Amount(20) },
        });
        let genesis = start_network().chain_geneses.remove(0);
        ChainGenesis { tokens: tokens.collect(), ..genesis }.build_state().err()
    };
    assert_eq!(find_error(&[(0, 20), (5, 0)]), None);
    assert_eq!(find_error(&[(0, 20), (0, 20)]), Some(GenesisError::TokenOrder(TOKEN)));
    assert_eq!(find_error(&[(5, 0), (0, 20)]), Some(GenesisError::TokenOrder(TOKEN)));
    let expected = GenesisError::CapExceeded { token: TOKEN, issued: Amount(21), cap: Amount(20) };
    assert_eq!(find_error(&[(0, 21)]), Some(expected));
}

#[test]
fn a_gap_start_or_exit_cursor_above_u64_is_refused_and_not_truncated() {
    let mut network = start_network();
    let mut build_witness = || {
        let claims = network.certify_withdrawals(0, vec![build_withdrawal(1, 1)]);
        let input = network.build_input(1, claims, vec![build_withdrawal(0, 1)]);
        network.execute_epoch(1, input).unwrap().1
    };
    let [_, honest] = [build_witness(), build_witness()];
    for is_cursor in [false, true] {
        let mut witness = honest.clone();
        let PrunedState { header, nullifiers, exit_cursors, .. } = &mut witness.previous;
        let (map, root) = match is_cursor {
            true => (exit_cursors, &mut header.exit_cursor_root),
            false => (nullifiers, &mut header.nullifier_root),
        };
        let [PrunedNode::Leaf { value, .. }] = &mut map.nodes[..] else { panic!("{map:?}") };
        *value += 1 << 64;
        *root = MerkleMap::from_pruned(map).unwrap().compute_root();
        let error = verify_witness(&network.registry, &witness).unwrap_err();
        assert!(error.to_string().contains("above 2^64 - 1"), "{error}");
    }
}

#[test]
fn a_listing_is_immutable_and_its_symbol_is_unique() {
    let mut registry = start_network().registry;
    let mut list_token = |index, symbol: &str, decimals| {
        let token = TokenId { index, ..TOKEN };
        let change =
            RegistryChange::ListToken(TokenListing { token, symbol: symbol.to_owned(), decimals });
        let (version, key) = (registry.get_version().0 + 1, testing::derive_key("operator", 0));
        let update =
            RegistryUpdate::sign(RegistryVersion(version), change, registry.get_network(), &key);
        registry.apply_entry(RegistryEntry { update, retirement: None })
    };
    for symbol in ["", "usd", "1INCH", "-A", "US D", "U\u{405}D", &"A".repeat(21)] {
        assert_eq!(list_token(1, symbol, 2), Err(RegistryError::InvalidSymbol(symbol.to_owned())));
    }
    assert_eq!(list_token(1, "USD", 39), Err(RegistryError::InvalidDecimals(39)));
    assert_eq!(list_token(1, "USD", 38), Ok(()));
    let token = TokenId { index: 1, ..TOKEN };
    assert_eq!(list_token(1, "EUR", 2), Err(RegistryError::RepeatedToken(token)));
    let symbol = "USD".to_owned();
    assert_eq!(list_token(2, "USD", 2), Err(RegistryError::RepeatedSymbol { symbol, token }));
    assert_eq!(registry.find_token_listing("USD").map(|listing| listing.decimals), Some(38));
    assert_eq!(registry.find_token_listing("EUR"), None);
}
