//! A wallet's key and address, and the signing of its operations.

use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    Action, Address, ChainId, NetworkId, Operation, SecretKey, SignedOperation, TransferId,
};

use crate::{Client, TransferQuery, TransferStatus};

/// How long an operation from [`Wallet::sign_action`] stays valid.
pub const DEFAULT_OPERATION_LIFETIME: Duration = Duration::from_secs(300);

pub fn generate_transfer_id() -> TransferId {
    TransferId(rand::random())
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
        let valid_until_ms = client.compute_valid_until_ms(DEFAULT_OPERATION_LIFETIME).await?;
        let operation = Operation { chain, transfer_id, valid_until_ms, action };
        Ok(self.sign_operation(client.get_network_id(), operation))
    }
}
