//! A wallet's key and address, and the signing of its operations.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use buttonwood_messages::ApiError;
use buttonwood_messages::signed_answers::MAX_REFUSAL_EXTENSION_MS;
use buttonwood_protocol::{
    Action, Address, ChainId, NetworkId, Operation, SecretKey, SignedOperation, TransferId,
    WalletKey, WalletMessage, WalletSignature,
};
use foldhash::HashMap;

use crate::Client;
use crate::signing::{BoxFuture, WalletSigner};

/// How long an operation from [`Wallet::sign_action`] stays valid.
pub const DEFAULT_OPERATION_LIFETIME: Duration = Duration::from_secs(300);

/// Returns the time in milliseconds and 80 random bits. A wrong clock costs a chain only a longer look-up.
pub fn generate_transfer_id() -> TransferId {
    let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    TransferId(rand::random()).with_time_prefix(time_ms)
}

/// Between one and two times this many of a client's latest signings are remembered.
const MAX_GENERATION_SIGNINGS: usize = 32_768;

#[derive(Default)]
pub(crate) struct SigningTimes {
    /// The last `valid_until_ms` of each transfer id, in the current and in the previous generation.
    generations: [HashMap<TransferId, u64>; 2],
    /// The latest `valid_until_ms` values that were chosen for ids which another client may have signed.
    retry_times_ms: BTreeSet<u64>,
}

impl SigningTimes {
    fn get_last_ms(&self, transfer_id: TransferId) -> Option<u64> {
        self.generations.iter().find_map(|generation| generation.get(&transfer_id).copied())
    }

    pub fn choose_next_ms(&mut self, transfer_id: TransferId, default_ms: u64) -> u64 {
        let last_ms = self.get_last_ms(transfer_id).unwrap_or(0);
        let valid_until_ms = default_ms.max(last_ms.saturating_add(1));
        let [current, previous] = &mut self.generations;
        if current.len() >= MAX_GENERATION_SIGNINGS {
            *previous = std::mem::take(current);
        }
        current.insert(transfer_id, valid_until_ms);
        valid_until_ms
    }

    pub fn record_retry_time(&mut self, valid_until_ms: u64) {
        self.retry_times_ms.insert(valid_until_ms);
        if self.retry_times_ms.len() > MAX_GENERATION_SIGNINGS {
            self.retry_times_ms.pop_first();
        }
    }
}

fn add_default_lifetime(time_ms: u64) -> u64 {
    time_ms.saturating_add(DEFAULT_OPERATION_LIFETIME.as_millis() as u64)
}

impl Client {
    /// Makes the next signing of `transfer_id` later than a recorded refusal that `error` names.
    pub(crate) fn observe_refusal(&self, transfer_id: TransferId, error: &ApiError) {
        if let Some(time_ms) = error.find_refusal_time_ms() {
            self.signing_times.lock().choose_next_ms(transfer_id, time_ms);
        }
    }

    /// Returns the time up to which a refusal of `operation` must cover its transfer id. If this
    /// client chose its time, another may have signed the id earlier, but from a later checkpoint.
    pub(crate) async fn choose_refuse_until_ms(
        &self,
        &Operation { valid_until_ms, .. }: &Operation,
    ) -> Result<u64, ApiError> {
        if !self.signing_times.lock().retry_times_ms.contains(&valid_until_ms) {
            return Ok(valid_until_ms);
        }
        let time_ms = self.read_clock_within(Duration::ZERO).await?.time_ms;
        let max_ms = valid_until_ms.saturating_add(MAX_REFUSAL_EXTENSION_MS);
        Ok(add_default_lifetime(time_ms).clamp(valid_until_ms, max_ms))
    }

    /// Returns the time until which a new signing of `transfer_id` is valid:
    /// [`DEFAULT_OPERATION_LIFETIME`] after the latest checkpoint. It is strictly later than this
    /// client's last choice. If this client submits that signing, a final error also holds for every
    /// earlier signing of the id with at most that lifetime.
    pub async fn choose_valid_until_ms(&self, transfer_id: TransferId) -> Result<u64, ApiError> {
        self.read_latest_clock().await?;
        let valid_until_ms = self.choose_from_cached_clock(transfer_id).await?;
        self.signing_times.lock().record_retry_time(valid_until_ms);
        Ok(valid_until_ms)
    }

    /// Uses a checkpoint that was read within a minute.
    pub(crate) async fn choose_from_cached_clock(
        &self,
        transfer_id: TransferId,
    ) -> Result<u64, ApiError> {
        // With the time since that checkpoint added, a later process could choose an earlier time.
        let default_ms = add_default_lifetime(self.read_clock().await?.time_ms);
        Ok(self.signing_times.lock().choose_next_ms(transfer_id, default_ms))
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

    /// [`Client::sign_action`] with `transfer_id`.
    pub async fn sign_action(
        &self,
        client: &Client,
        chain: ChainId,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        client.sign_action(self, chain, Some(transfer_id), action).await
    }

    /// [`Client::sign_action`] with a generated transfer id. That id has no earlier signing, so a
    /// destination's refusal is final.
    pub async fn sign_new_action(
        &self,
        client: &Client,
        chain: ChainId,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        client.sign_action(self, chain, None, action).await
    }
}

impl WalletSigner for Wallet {
    fn get_wallet_key(&self) -> WalletKey {
        WalletKey::Ed25519(self.key.get_public_key())
    }

    fn get_address(&self) -> Address {
        self.address
    }

    fn get_invoice_salt(&self) -> [u8; 32] {
        self.key.get_seed()
    }

    fn get_max_pending_signings(&self) -> usize {
        usize::MAX
    }

    fn sign_message<'a>(
        &'a self,
        message: &'a WalletMessage,
    ) -> BoxFuture<'a, Result<WalletSignature, ApiError>> {
        Box::pin(async { Ok(message.sign(&self.key).into()) })
    }

    fn to_shared(&self) -> Arc<dyn WalletSigner> {
        Arc::new(self.clone())
    }
}
