//! Shows the amounts in a chain's errors as users type them.

use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_input::format_amount;
use buttonwood_protocol::{Amount, Registry, TokenId};

/// Rewrites the base units in a chain's error as amounts of the token that the message names, or
/// else of `issued_token`.
pub fn convert_error_amounts(
    error: ApiError,
    issued_token: Option<TokenId>,
    registry: &Registry,
) -> ApiError {
    let words = || error.message.split(' ');
    let token = match error.code {
        ErrorCode::InsufficientBalance
        | ErrorCode::OutflowLimitExceeded
        | ErrorCode::OutflowLimitReached => {
            words().find_map(|word| word.trim_end_matches(',').parse().ok())
        }
        ErrorCode::SupplyCapExceeded => issued_token,
        _ => None,
    };
    let Some(token) = token else { return error };
    let listing = registry.get_token_listing(token);
    let unit = listing.map_or(String::new(), |listing| format!(" {}", listing.symbol));
    let words = words().map(|word| match word.parse() {
        Ok(base_units) => format_amount(Amount(base_units), token, registry) + &unit,
        Err(_) => word.to_owned(),
    });
    ApiError { message: Vec::from_iter(words).join(" "), ..error }
}
