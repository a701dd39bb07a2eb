//! A wallet's key and address, and the signing of its operations.

use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    Action, Address, ChainId, NetworkId, Operation, SecretKey, SignedOperation, TransferId,
};

use crate::Client;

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

    /// Signs `action` with a random transfer id, valid for [`DEFAULT_OPERATION_LIFETIME`] of
    /// checkpoint time.
    pub async fn sign_action(
        &self,
        client: &Client,
        chain: ChainId,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        let valid_until_ms = client.compute_valid_until_ms(DEFAULT_OPERATION_LIFETIME).await?;
        let transfer_id = generate_transfer_id();
        let operation = Operation { chain, transfer_id, valid_until_ms, action };
        Ok(self.sign_operation(client.get_network_id(), operation))
    }
}
