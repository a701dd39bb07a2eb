//! Signing by keys that are not in this process: hardware modules, Ethereum wallets and several approvers.
//!
//! ```no_run
//! use std::sync::Arc;
//! use std::time::Duration;
//!
//! use buttonwood_client::protocol::{Action, ChainId};
//! use buttonwood_client::signing::{ExternalWallet, HolderSigner, WalletFile};
//! use buttonwood_client::{ApiError, Client};
//!
//! # async fn pay(client: Client, file: WalletFile, action: Action, module: Arc<dyn HolderSigner>,
//! #     approvals: Vec<Vec<u8>>) -> Result<(), ApiError> {
//! // The holders sign while the program waits. Any call that takes a `Wallet` takes this too.
//! let wallet = ExternalWallet::new(file.clone(), vec![module]);
//! client.submit(client.sign_action(&wallet, ChainId(0), None, action.clone()).await?).await?;
//!
//! // The holders sign later, elsewhere.
//! let lifetime = Duration::from_secs(3_600);
//! let mut prepared = client.prepare_action(file.key, ChainId(0), None, action, lifetime).await?;
//! for signature in approvals {
//!     prepared.add_signature(&signature)?;
//! }
//! client.submit_prepared(&prepared).await?;
//! # Ok(()) }
//! ```

mod encodings;
mod external_wallet;
mod operations;
mod prepared;
mod typed_data;
mod wallet_file;

use std::sync::Arc;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    Address, NetworkId, Operation, SignedOperation, WalletKey, WalletMessage, WalletRequest,
    WalletSignature,
};
pub use futures::future::BoxFuture;

pub use self::encodings::parse_public_key;
pub use self::external_wallet::{ExternalWallet, HolderSigner};
pub use self::prepared::{PREPARED_PREFIX, PreparedMessage};
pub use self::typed_data::describe_typed_data;
pub use self::wallet_file::{WALLET_FILE_PREFIX, WalletFile};

/// A [`crate::Wallet`] or an [`ExternalWallet`].
pub trait WalletSigner: Send + Sync {
    fn get_wallet_key(&self) -> WalletKey;

    fn get_address(&self) -> Address;

    /// Returns the secret that salts a payout's public hash of its invoices.
    fn get_invoice_salt(&self) -> [u8; 32];

    /// Returns how many operations may wait for their signatures, so that none expires meanwhile.
    fn get_max_pending_signings(&self) -> usize;

    /// An error is retriable unless the message is invalid, because another signing of its transfer id may execute.
    fn sign_message<'a>(
        &'a self,
        message: &'a WalletMessage,
    ) -> BoxFuture<'a, Result<WalletSignature, ApiError>>;

    fn to_shared(&self) -> Arc<dyn WalletSigner>;
}

pub(crate) async fn sign_operation(
    wallet: &dyn WalletSigner,
    network: NetworkId,
    operation: Operation,
) -> Result<SignedOperation, ApiError> {
    let request = WalletRequest::Operation(operation);
    let message = WalletMessage { network, signer: wallet.get_wallet_key(), request };
    let signature = wallet.sign_message(&message).await?;
    let WalletRequest::Operation(operation) = message.request else {
        unreachable!("the request is the operation")
    };
    Ok(SignedOperation { signer: message.signer, operation, signature })
}
