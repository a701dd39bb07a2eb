//! [`PayoutName`]: what tells a wallet's payouts apart.

use std::fmt;
use std::str::FromStr;

use buttonwood_messages::ApiError;

use super::refuse_argument;

const MAX_NAME_LENGTH: usize = 64;

/// Letters, digits, `.`, `_` and `-`. Case is ignored, so retyping a name starts no second payout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayoutName(String);

impl PayoutName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// The name of a payout that was given none.
impl Default for PayoutName {
    fn default() -> Self {
        Self("default".to_owned())
    }
}

impl fmt::Display for PayoutName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for PayoutName {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let is_valid = (1..=MAX_NAME_LENGTH).contains(&text.len()) && text.bytes().all(is_allowed);
        let cause = format!("expected 1 to {MAX_NAME_LENGTH} letters, digits, '.', '_' and '-'");
        is_valid.then(|| Self(text.to_ascii_lowercase())).ok_or(refuse_argument(cause))
    }
}
