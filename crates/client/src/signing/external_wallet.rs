//! [`ExternalWallet`]: a wallet that asks its holders' signers for each signature.

use std::sync::Arc;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Address, WalletKey, WalletMessage, WalletSignature};

use super::{BoxFuture, PreparedMessage, WalletFile, WalletSigner};
use crate::Wallet;
use crate::failure::mark_undecided;

/// A payout has this many local transfers and as many withdrawals in flight. At one signature a second, the
/// last of them still has two of its three minutes left.
const MAX_PENDING_SIGNINGS: usize = 32;

/// Signs with one holder's key. It may be called concurrently.
pub trait HolderSigner: Send + Sync {
    /// Returns the signature in any form that [`PreparedMessage::add_signature`] takes, or the cause of
    /// a failure. It signs [`WalletMessage::encode_statement`] or [`WalletMessage::build_typed_data`].
    fn request_signature<'a>(
        &'a self,
        message: &'a WalletMessage,
    ) -> BoxFuture<'a, Result<Vec<u8>, String>>;
}

impl HolderSigner for Wallet {
    fn request_signature<'a>(
        &'a self,
        message: &'a WalletMessage,
    ) -> BoxFuture<'a, Result<Vec<u8>, String>> {
        Box::pin(async { Ok(message.sign(self.get_key()).0.into()) })
    }
}

#[derive(Clone)]
pub struct ExternalWallet {
    file: WalletFile,
    signers: Vec<Arc<dyn HolderSigner>>,
}

impl ExternalWallet {
    /// It asks `signers` in order, until it has the threshold. Each signature is verified before it is sent.
    pub fn new(file: WalletFile, signers: Vec<Arc<dyn HolderSigner>>) -> Self {
        Self { file, signers }
    }
}

impl PreparedMessage {
    /// Adds the signature of `signer`, and returns its holder's index.
    pub async fn add_signature_from(&mut self, signer: &dyn HolderSigner) -> Result<u8, ApiError> {
        let result = signer.request_signature(self.get_message()).await;
        self.add_signature(&result.map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))?)
    }
}

impl WalletSigner for ExternalWallet {
    fn get_wallet_key(&self) -> WalletKey {
        self.file.key.clone()
    }

    fn get_address(&self) -> Address {
        self.file.key.compute_address()
    }

    fn get_invoice_salt(&self) -> [u8; 32] {
        self.file.invoice_salt
    }

    fn get_max_pending_signings(&self) -> usize {
        MAX_PENDING_SIGNINGS
    }

    fn sign_message<'a>(
        &'a self,
        message: &'a WalletMessage,
    ) -> BoxFuture<'a, Result<WalletSignature, ApiError>> {
        Box::pin(async {
            // Its error holds for every signing.
            let mut prepared = PreparedMessage::new(message.clone())?;
            for (number, signer) in (1..).zip(&self.signers) {
                if prepared.count_missing_signatures() == 0 {
                    break;
                }
                prepared.add_signature_from(&**signer).await.map_err(|error| {
                    let message = format!("signer {number} has failed: {}", error.message);
                    mark_undecided(ApiError { message, ..error })
                })?;
            }
            prepared.to_signature().map_err(mark_undecided)
        })
    }

    fn to_shared(&self) -> Arc<dyn WalletSigner> {
        Arc::new(self.clone())
    }
}
