//! API keys, and the file in which a gateway has their hashes and scopes.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{ChainId, Hash};
use hex::FromHex;
use sha2::{Digest, Sha256};

use crate::field::refuse_field;

const KEY_PREFIX: &str = "bwk_";
const AUTHORIZATION_SCHEME: &str = "Bearer";
const ALL_CHAINS: &str = "all";

/// The prefix and 256 random bits in hexadecimal. Its hash needs no salt, because it cannot be guessed.
#[derive(Clone, PartialEq, Eq)]
pub struct ApiKey(String);

impl ApiKey {
    pub fn from_random_bytes(bytes: [u8; 32]) -> Self {
        Self(format!("{KEY_PREFIX}{}", hex::encode(bytes)))
    }

    /// Parses the value of an `Authorization` header.
    pub fn from_authorization(value: &str) -> Option<Self> {
        let (scheme, key) = value.split_once(' ')?;
        key.parse().ok().filter(|_| scheme.eq_ignore_ascii_case(AUTHORIZATION_SCHEME))
    }

    pub fn to_authorization(&self) -> String {
        format!("{AUTHORIZATION_SCHEME} {}", self.0)
    }

    pub fn get_secret(&self) -> &str {
        &self.0
    }

    /// SHA-256 of its text.
    pub fn compute_hash(&self) -> Hash {
        Sha256::digest(&self.0).into()
    }
}

impl FromStr for ApiKey {
    type Err = ApiError;

    /// The error leaves out `text`, which may be a secret.
    fn from_str(text: &str) -> Result<Self, ApiError> {
        let digits = text.trim_start_matches('\u{feff}').trim().strip_prefix(KEY_PREFIX);
        let bytes = digits.and_then(|digits| FromHex::from_hex(digits).ok());
        bytes.map(Self::from_random_bytes).ok_or_else(|| {
            refuse_field("api_key", format!("expected {KEY_PREFIX} and 64 hexadecimal digits"))
        })
    }
}

impl fmt::Debug for ApiKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("ApiKey(..)")
    }
}

/// The chains whose data a key may read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyScope {
    /// An auditor's, which includes the chains that join later.
    AllChains,
    Chains(BTreeSet<ChainId>),
}

impl KeyScope {
    pub fn contains(&self, chain: ChainId) -> bool {
        match self {
            Self::AllChains => true,
            Self::Chains(chains) => chains.contains(&chain),
        }
    }
}

impl fmt::Display for KeyScope {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::AllChains => formatter.write_str(ALL_CHAINS),
            Self::Chains(chains) => formatter
                .write_str(&Vec::from_iter(chains.iter().map(ChainId::to_string)).join(",")),
        }
    }
}

/// One line of a gateway's `api_keys_file`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApiKeyEntry {
    pub hash: Hash,
    pub scope: KeyScope,
    pub name: String,
}

impl ApiKeyEntry {
    fn parse_line(line: &str) -> Result<Self, &'static str> {
        // A name is one word, so that `0, 3` is no scope `0` with a name.
        let [hash, scope, name] = Vec::from_iter(line.split_whitespace())[..] else {
            return Err("expected a hash, a scope and a name, separated by spaces");
        };
        let hash = Hash::from_hex(hash).map_err(|_| "the hash is not 64 hexadecimal digits")?;
        let scope = match scope {
            ALL_CHAINS => KeyScope::AllChains,
            chains => KeyScope::Chains(
                Result::from_iter(chains.split(',').map(str::parse::<ChainId>))
                    .map_err(|_| "the scope is neither `all` nor chain ids separated by commas")?,
            ),
        };
        Ok(Self { hash, scope, name: name.to_owned() })
    }
}

impl fmt::Display for ApiKeyEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} {} {}", hex::encode(self.hash), self.scope, self.name)
    }
}

/// Returns the entry or the error of each line that is not empty or a comment. No error quotes its line.
pub fn parse_api_keys(text: &str) -> Vec<Result<ApiKeyEntry, String>> {
    let mut hashes = BTreeSet::new();
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    let lines = (1..).zip(text.split(['\r', '\n'])).filter_map(|(number, line)| {
        let line = line.split('#').next().filter(|line| !line.trim().is_empty())?;
        let entry = ApiKeyEntry::parse_line(line).and_then(|entry| {
            hashes.insert(entry.hash).then_some(entry).ok_or("an earlier line has the same hash")
        });
        Some(entry.map_err(|cause| format!("line {number}: {cause}")))
    });
    lines.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_survives_its_header_and_its_errors_do_not_quote_it() {
        let key = ApiKey::from_random_bytes([0xab; 32]);
        for value in [key.to_authorization(), format!("bearer  {}", key.get_secret())] {
            assert_eq!(ApiKey::from_authorization(&value), Some(key.clone()));
        }
        assert_eq!(ApiKey::from_authorization(&format!("Basic {}", key.get_secret())), None);
        let error = key.get_secret()[..60].parse::<ApiKey>().unwrap_err();
        assert!(!format!("{error} {key:?}").contains("abab"));
    }

    #[test]
    fn only_a_whole_line_grants_access() {
        let (hash, other) = ("01".repeat(32), "02".repeat(32));
        let text =
            format!("\u{feff}# keys\r\n\r\n{hash}\t3,0  bank # until May\r\n{other} all auditor");
        let entries = Vec::from_iter(parse_api_keys(&text).into_iter().map(Result::unwrap));
        let lines = Vec::from_iter(entries.iter().map(ApiKeyEntry::to_string));
        assert_eq!(lines, [format!("{hash} 0,3 bank"), format!("{other} all auditor")]);
        assert_eq!(parse_api_keys(&text.replace("\r\n", "\r")), parse_api_keys(&text));
        for ending in ["", " 0", " 0, 3 bank", " 0,,3 bank", " -1 bank", " ALL bank", "0 0 bank"] {
            assert!(parse_api_keys(&format!("{hash}{ending}"))[0].is_err(), "{ending:?}");
        }
        let repeated = parse_api_keys(&format!("{hash} 0 bank\n{hash} all bank"));
        assert_eq!(repeated[1], Err("line 2: an earlier line has the same hash".to_owned()));
    }
}
