//! [`WalletFile`]: all that a program needs to use a wallet whose secret keys are elsewhere.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::ApiError;
use buttonwood_protocol::{WalletKey, decode, encode};

use super::encodings::{format_line, parse_line, refuse_damaged_file};

/// Precedes the version, in this and every later format.
pub const WALLET_FILE_PREFIX: &str = "buttonwood-wallet-";
const WALLET_FILE_FORMAT: &str = "buttonwood-wallet-1";

/// Its text is one line: the format, the address and, in hexadecimal, its encoding.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletFile {
    pub key: WalletKey,
    /// Keeps readers of the chain from guessing a payout's invoices. It authorizes nothing.
    pub invoice_salt: [u8; 32],
}

impl WalletFile {
    pub fn new(key: WalletKey) -> Self {
        Self { key, invoice_salt: rand::random() }
    }
}

impl fmt::Display for WalletFile {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let address = self.key.compute_address().to_string();
        formatter.write_str(&format_line(WALLET_FILE_FORMAT, &address, &encode(self)))
    }
}

impl FromStr for WalletFile {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let (address, encoded) = parse_line(text, WALLET_FILE_PREFIX, WALLET_FILE_FORMAT)?;
        let file: Self = decode(&encoded).map_err(refuse_damaged_file)?;
        match file.key.is_valid() && address.parse() == Ok(file.key.compute_address()) {
            true => Ok(file),
            false => Err(refuse_damaged_file("its key is invalid, or does not have its address")),
        }
    }
}
