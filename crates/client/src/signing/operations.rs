//! Turns an action into an operation that is signed now, or prepared for signing elsewhere.

use std::time::Duration;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Action, Address, ChainId, Operation, OperationError, OperationReceipt, SignedOperation,
    TransferId, WalletKey, WalletMessage, WalletRequest,
};
use tokio::time::sleep;

use super::{PreparedMessage, WalletSigner, sign_operation};
use crate::failure::mark_undecided;
use crate::{Client, DESTINATION_TIMEOUT, generate_transfer_id};

/// A chain whose checkpoint time is older than this executes no new operation.
const MAX_CHAIN_TIME_LAG_MS: u64 = 60_000;

impl Client {
    /// Signs `action`, valid for [`crate::DEFAULT_OPERATION_LIFETIME`] of checkpoint time, by default with a
    /// new transfer id. It refuses a withdrawal that fails [`Client::check_destinations`], unless
    /// `transfer_id` has executed. With a `transfer_id` that error is retriable whatever its code, because
    /// an earlier signing of the id may still execute.
    pub async fn sign_action(
        &self,
        wallet: &dyn WalletSigner,
        chain: ChainId,
        transfer_id: Option<TransferId>,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        let id = self.check_action(wallet.get_address(), chain, transfer_id, &action).await?;
        let signed = self.sign_unchecked(wallet, chain, id, action).await?;
        if transfer_id.is_some() {
            self.signing_times.lock().record_retry_time(signed.operation.valid_until_ms);
        }
        Ok(signed)
    }

    /// Like [`Self::sign_action`], but signs nothing. The operation is valid for `lifetime`.
    pub async fn prepare_action(
        &self,
        signer: WalletKey,
        chain: ChainId,
        transfer_id: Option<TransferId>,
        action: Action,
        lifetime: Duration,
    ) -> Result<PreparedMessage, ApiError> {
        let transfer_id =
            self.check_action(signer.compute_address(), chain, transfer_id, &action).await?;
        self.check_key_support(&signer, chain).await?;
        let valid_until_ms = self.compute_valid_until_ms(lifetime).await?;
        let request = WalletRequest::Operation(Operation {
            chain,
            transfer_id,
            valid_until_ms,
            action,
            guard: None,
        });
        PreparedMessage::new(WalletMessage { network: self.get_network_id(), signer, request })
    }

    /// [`Self::submit`] for an operation that has its signatures. A destination that has started to refuse
    /// it since its preparation gives a retriable error, for as long as the operation is valid.
    pub async fn submit_prepared(
        &self,
        prepared: &PreparedMessage,
    ) -> Result<OperationReceipt, ApiError> {
        self.check_network(prepared)?;
        let signed = prepared.to_signed_operation()?;
        let Operation { chain, transfer_id, action, valid_until_ms, .. } = &signed.operation;
        let check =
            self.check_unless_executed(signed.compute_sender(), *chain, *transfer_id, action);
        if let Err(error) = check.await {
            // Only the chain can make its expiry final.
            let time_ms = self.compute_valid_until_ms(Duration::ZERO).await.unwrap_or(0);
            if time_ms <= valid_until_ms.saturating_add(MAX_CHAIN_TIME_LAG_MS) {
                return Err(error);
            }
        }
        self.submit(signed).await
    }

    pub(crate) fn check_network(&self, prepared: &PreparedMessage) -> Result<(), ApiError> {
        let (network, expected) = (prepared.get_message().network, self.get_network_id());
        (network == expected).then_some(()).ok_or_else(|| {
            let message =
                format!("it was prepared for network {network}, not for network {expected}");
            ApiError::new(ErrorCode::InvalidArgument, message)
        })
    }

    /// Fails unless `key` can spend on `chain`. No signing of such a key has executed then.
    pub(crate) async fn check_key_support(
        &self,
        key: &WalletKey,
        chain: ChainId,
    ) -> Result<(), ApiError> {
        let is_supported = || key.is_ed25519() || self.get_registry().is_chain_upgraded(chain);
        if !is_supported() {
            self.fetch_latest_registry().await?;
        }
        is_supported().then_some(()).ok_or_else(|| OperationError::NotUpgraded(chain).into())
    }

    /// Returns `transfer_id`, or a new one.
    async fn check_action(
        &self,
        sender: Address,
        chain: ChainId,
        transfer_id: Option<TransferId>,
        action: &Action,
    ) -> Result<TransferId, ApiError> {
        let Some(transfer_id) = transfer_id else {
            if let Action::Withdraw { outputs } = action {
                self.check_destinations(chain, outputs).await?;
            }
            return Ok(generate_transfer_id());
        };
        self.check_unless_executed(sender, chain, transfer_id, action).await?;
        self.read_latest_clock().await.map_err(mark_undecided)?;
        Ok(transfer_id)
    }

    pub(crate) async fn sign_unchecked(
        &self,
        wallet: &dyn WalletSigner,
        chain: ChainId,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<SignedOperation, ApiError> {
        let valid_until_ms = self.choose_from_cached_clock(transfer_id).await?;
        let operation = Operation { chain, transfer_id, valid_until_ms, action, guard: None };
        sign_operation(wallet, self.get_network_id(), operation).await
    }

    pub(crate) async fn check_unless_executed(
        &self,
        sender: Address,
        source: ChainId,
        transfer_id: TransferId,
        action: &Action,
    ) -> Result<(), ApiError> {
        let Action::Withdraw { outputs } = action else { return Ok(()) };
        // Only the source is asked, so no destination can influence the result.
        let fetch_receipt = || Box::pin(self.get_receipt(source, sender, transfer_id));
        let delayed_receipt = async {
            sleep(DESTINATION_TIMEOUT).await;
            fetch_receipt().await
        };
        let result = tokio::select! {
            biased;
            result = self.check_destinations(source, outputs) => result,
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
