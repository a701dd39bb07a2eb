//! A wallet's key and address, and the signing of its operations.

use std::time::{Duration, UNIX_EPOCH};

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    Action, Address, ChainId, NetworkId, Operation, SecretKey, SignedOperation, TransferId,
};
use foldhash::HashMap;
use tokio::time::sleep;

use crate::failure::mark_undecided;
use crate::{Client, DESTINATION_TIMEOUT};

/// How long an operation from [`Wallet::sign_action`] stays valid.
pub const DEFAULT_OPERATION_LIFETIME: Duration = Duration::from_secs(300);

/// Returns the time in milliseconds and 80 random bits. A wrong clock costs a chain only a longer look-up.
pub fn generate_transfer_id() -> TransferId {
    let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    TransferId(rand::random()).with_time_prefix(time_ms)
}

/// Between one and two times this many of a client's latest signings are remembered.
const MAX_GENERATION_SIGNINGS: usize = 32_768;

/// The last `valid_until_ms` of each transfer id, in the current and in the previous generation.
#[derive(Default)]
pub(crate) struct SigningTimes([HashMap<TransferId, u64>; 2]);

impl SigningTimes {
    fn get_last_ms(&self, transfer_id: TransferId) -> Option<u64> {
        self.0.iter().find_map(|generation| generation.get(&transfer_id).copied())
    }

    pub fn choose_next_ms(&mut self, transfer_id: TransferId, default_ms: u64) -> u64 {
        let last_ms = self.get_last_ms(transfer_id).unwrap_or(0);
        let valid_until_ms = default_ms.max(last_ms.saturating_add(1));
        let [current, previous] = &mut self.0;
        if current.len() >= MAX_GENERATION_SIGNINGS {
            *previous = std::mem::take(current);
        }
        current.insert(transfer_id, valid_until_ms);
        valid_until_ms
    }
}

impl Client {
    /// Makes the next signing of `transfer_id` later than a recorded refusal that `error` names.
    pub(crate) fn observe_refusal(&self, transfer_id: TransferId, error: &ApiError) {
        if let Some(time_ms) = error.find_refusal_time_ms() {
            self.signing_times.lock().choose_next_ms(transfer_id, time_ms);
        }
    }

    /// Returns the time until which a new signing of `transfer_id` is valid:
    /// [`DEFAULT_OPERATION_LIFETIME`] after the latest checkpoint. It is strictly later than this
    /// client's last choice, and not earlier than another client's first choice of over 1 s ago.
    /// A chain's refusal covers every signing of the id up to the refused one's time.
    pub async fn choose_valid_until_ms(&self, transfer_id: TransferId) -> Result<u64, ApiError> {
        self.read_latest_clock().await?;
        self.choose_from_cached_clock(transfer_id).await
    }

    /// Uses a checkpoint that was read within a minute.
    pub(crate) async fn choose_from_cached_clock(
        &self,
        transfer_id: TransferId,
    ) -> Result<u64, ApiError> {
        // With the time since that checkpoint added, a later process could choose an earlier time.
        let lifetime_ms = DEFAULT_OPERATION_LIFETIME.as_millis() as u64;
        let default_ms = self.read_clock().await?.time_ms.saturating_add(lifetime_ms);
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

    /// Signs `action`, valid for [`DEFAULT_OPERATION_LIFETIME`] of checkpoint time. It refuses a
    /// withdrawal that fails [`Client::check_destinations`], unless `transfer_id` has executed. That
    /// error is retriable whatever its code, because an earlier signing of the id may still execute.
    pub async fn sign_action(
        &self,
        client: &Client,
        chain: ChainId,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        self.check_unless_executed(client, chain, transfer_id, &action).await?;
        client.read_latest_clock().await.map_err(mark_undecided)?;
        self.sign_unchecked(client, chain, transfer_id, action).await
    }

    /// Like [`Self::sign_action`] with a generated transfer id. That id has no earlier signing, so a
    /// destination's refusal is final.
    pub async fn sign_new_action(
        &self,
        client: &Client,
        chain: ChainId,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        if let Action::Withdraw { outputs } = &action {
            client.check_destinations(chain, outputs).await?;
        }
        self.sign_unchecked(client, chain, generate_transfer_id(), action).await
    }

    pub(crate) async fn sign_unchecked(
        &self,
        client: &Client,
        chain: ChainId,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        let valid_until_ms = client.choose_from_cached_clock(transfer_id).await?;
        let operation = Operation { chain, transfer_id, valid_until_ms, action, guard: None };
        Ok(self.sign_operation(client.get_network_id(), operation))
    }

    pub(crate) async fn check_unless_executed(
        &self,
        client: &Client,
        source: ChainId,
        transfer_id: TransferId,
        action: &Action,
    ) -> Result<(), ApiError> {
        let Action::Withdraw { outputs } = action else { return Ok(()) };
        // Only the source is asked, so no destination can influence the result.
        let fetch_receipt = || Box::pin(client.get_receipt(source, self.address, transfer_id));
        let delayed_receipt = async {
            sleep(DESTINATION_TIMEOUT).await;
            fetch_receipt().await
        };
        let result = tokio::select! {
            biased;
            result = client.check_destinations(source, outputs) => result,
            Ok(Some(_)) = delayed_receipt => Ok(()),
        };
        match result {
            Err(error) if fetch_receipt().await.map_err(mark_undecided)?.is_none() => {
                let message =
                    format!("{}; an earlier signing of this id may still execute", error.message);
                Err(mark_undecided(ApiError { message, ..error }))
            }
            _ => Ok(()),
        }
    }
}
