//! A wallet's key and address, and the signing of its operations.

use std::hash::BuildHasher;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    Action, Address, ChainId, NetworkId, Operation, SecretKey, SignedOperation, TransferId,
};
use foldhash::HashMap;
use parking_lot::Mutex;

use crate::{Client, TransferQuery, TransferStatus};

/// How long an operation from [`Wallet::sign_action`] stays valid.
pub const DEFAULT_OPERATION_LIFETIME: Duration = Duration::from_secs(300);

pub fn generate_transfer_id() -> TransferId {
    TransferId(rand::random())
}

/// The last `valid_until_ms` that a client chose, by a 16-bit hash of the transfer id. Ids that share
/// a hash only add a millisecond to each other's time.
#[derive(Default)]
pub(crate) struct SigningTimes(Mutex<HashMap<u16, u64>>);

impl Client {
    /// Returns the time until which a new signing of `transfer_id` is valid:
    /// [`DEFAULT_OPERATION_LIFETIME`] from now, and strictly later than this client's last choice.
    /// A chain's refusal covers every signing of the id up to the refused one's time.
    pub async fn choose_valid_until_ms(&self, transfer_id: TransferId) -> Result<u64, ApiError> {
        let default_ms = self.compute_valid_until_ms(DEFAULT_OPERATION_LIFETIME).await?;
        let mut times = self.signing_times.0.lock();
        let hash = times.hasher().hash_one(transfer_id) as u16;
        let last_ms = times.entry(hash).or_default();
        *last_ms = default_ms.max(last_ms.saturating_add(1));
        Ok(*last_ms)
    }
}

#[derive(Clone, Debug)]
pub struct Wallet {
    key: SecretKey,
    address: Address,
}

impl Wallet {
    pub fn new(key: SecretKey) -> Self {
        Self { address: key.get_public_key().into(), key }
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self::new(SecretKey::from_seed(seed))
    }

    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn get_key(&self) -> &SecretKey {
        &self.key
    }

    pub fn get_address(&self) -> Address {
        self.address
    }

    pub fn sign_operation(&self, network: NetworkId, operation: Operation) -> SignedOperation {
        operation.sign(network, &self.key)
    }

    /// Signs `action`, valid for [`DEFAULT_OPERATION_LIFETIME`] of checkpoint time. It refuses a
    /// withdrawal that fails [`Client::check_destinations`], unless `transfer_id` has executed.
    pub async fn sign_action(
        &self,
        client: &Client,
        chain: ChainId,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        if let Action::Withdraw { outputs } = &action
            && let Err(error) = client.check_destinations(chain, outputs).await
        {
            let query = TransferQuery {
                source: chain,
                sender: self.address,
                transfer_id,
                valid_until_ms: None,
            };
            if let TransferStatus::Unknown = client.get_transfer_status(query).await? {
                return Err(error);
            }
        }
        let valid_until_ms = client.choose_valid_until_ms(transfer_id).await?;
        let operation = Operation { chain, transfer_id, valid_until_ms, action };
        Ok(self.sign_operation(client.get_network_id(), operation))
    }
}
