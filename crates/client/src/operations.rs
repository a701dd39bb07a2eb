//! Submits wallet operations and follows their status.

use std::sync::Arc;

use buttonwood_api::field::{check_length, encode_field};
use buttonwood_api::{OutputStatus, TransferQuery, TransferStatus, proto};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::limits::MAX_WITHDRAWAL_OUTPUTS;
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, Exit, Operation, OperationReceipt, Output, PaymentTerms,
    SignedOperation, TokenId, TokenOperation, TransferId,
};
use bytes::Bytes;

use crate::failure::{Failure, accept_field, check_match, mark_undecided};
use crate::retry::Retry;
use crate::server::Server;
use crate::signing::{WalletSigner, sign_operation};
use crate::{Client, SharedReceipt};

pub(crate) fn encode_operation(signed: &SignedOperation) -> Result<Bytes, ApiError> {
    // An oversized message would end the stream that other operations share.
    check_length("outputs", signed.operation.get_outputs().len(), MAX_WITHDRAWAL_OUTPUTS)?;
    // A gateway forwards the bytes unread, and the chain may be unreachable.
    signed.operation.validate(signed.operation.chain, u32::MAX)?;
    Ok(encode_field(signed))
}

impl Client {
    /// Returns the operation's verified receipt, once its epoch is certified. Every attempt sends
    /// the same bytes. Concurrent calls are batched onto one stream.
    ///
    /// After an error that is not retriable, this signing never executes. If this client chose its
    /// time for a given transfer id, nor does an earlier signing of the id with the default lifetime.
    /// The chain has signed such an error, unless this client has found the operation malformed.
    pub async fn submit(&self, operation: SignedOperation) -> Result<OperationReceipt, ApiError> {
        let mut retry = Retry::new(&self.caller, Some(operation.operation.chain));
        self.run_submission(&operation, &mut retry, None).await
    }

    /// `reported` is a final error that a server has already given.
    pub(crate) async fn run_submission(
        &self,
        operation: &SignedOperation,
        retry: &mut Retry<'_>,
        reported: Option<ApiError>,
    ) -> Result<OperationReceipt, ApiError> {
        let encoded = &encode_operation(operation)?;
        let limits = retry.get_limits();
        let attempt = |server: Arc<Server>| async move {
            let deadline = limits.compute_attempt_deadline();
            let chain = operation.operation.chain;
            let answer = match server.submit_stream.submit(chain, encoded.clone(), deadline).await {
                Ok(receipt) => receipt.verify(operation, &self.verifier, &server).await,
                Err(failure) => Err(failure),
            };
            self.verifier.observe_answer(answer.as_ref().map(SharedReceipt::get_certificate));
            answer.map(SharedReceipt::into_receipt)
        };
        self.repeat_submission(operation, (retry, reported), attempt, |receipt| receipt).await
    }

    /// [`Self::submit`] for a transfer id that may have earlier signings. If a later signing could
    /// avoid the final error, `wallet` signs once more. So the error is not that of an earlier
    /// refusal, and it holds for every earlier signing with the default lifetime.
    pub async fn submit_with_renewal(
        &self,
        wallet: &dyn WalletSigner,
        signed: SignedOperation,
    ) -> Result<OperationReceipt, ApiError> {
        use ErrorCode::{InvalidAddress, InvalidSignature, TransferIdConflict};
        if signed.compute_sender() != wallet.get_address() {
            return Err(ApiError::new(
                ErrorCode::InvalidArgument,
                "wallet is not the operation's signer",
            ));
        }
        let operation = signed.operation.clone();
        let Operation { chain, transfer_id, .. } = operation;
        // A paused chain stops answering submissions, but still has its receipts.
        if self.is_chain_paused(chain)
            && let Ok(Some(receipt)) =
                Box::pin(self.get_receipt(chain, wallet.get_address(), transfer_id)).await
            && receipt.is_for(&signed)
        {
            return Ok(receipt);
        }
        let needs_renewal = |error: &ApiError| {
            !error.is_retriable()
                && !matches!(error.code, InvalidAddress | InvalidSignature | TransferIdConflict)
        };
        match self.submit(signed).await {
            Err(error) if needs_renewal(&error) => {}
            result => return result,
        }
        // Another process's estimate of the time may have been later than this client's, but not
        // than the checkpoint that certified the refusal.
        self.verifier.discard_clock_reading();
        let renewal = async {
            self.read_clock().await.map_err(mark_undecided)?;
            let valid_until_ms = self.choose_from_cached_clock(transfer_id).await?;
            let renewed = Operation { valid_until_ms, ..operation };
            self.submit(sign_operation(wallet, self.get_network_id(), renewed).await?).await
        };
        Box::pin(renewal).await
    }

    /// Includes a closed chain. The registry may be stale, so this only selects what to ask.
    pub fn is_chain_paused(&self, chain: ChainId) -> bool {
        self.get_registry().get_chain(chain).is_some_and(|record| !record.is_active)
    }

    async fn execute_action(
        &self,
        wallet: &dyn WalletSigner,
        chain: ChainId,
        transfer_id: TransferId,
        action: Action,
    ) -> Result<OperationReceipt, ApiError> {
        self.check_unless_executed(wallet.get_address(), chain, transfer_id, &action).await?;
        // The renewal covers another client's later time, so a cached checkpoint suffices.
        let signed = self.sign_unchecked(wallet, chain, transfer_id, action).await?;
        self.submit_with_renewal(wallet, signed).await
    }

    /// Signs and submits a withdrawal. To resolve an unknown outcome, call it again with the same
    /// `transfer_id`.
    pub async fn withdraw(
        &self,
        wallet: &dyn WalletSigner,
        source: ChainId,
        transfer_id: TransferId,
        outputs: Vec<Output>,
    ) -> Result<OperationReceipt, ApiError> {
        let action = Action::Withdraw { outputs };
        self.execute_action(wallet, source, transfer_id, action).await
    }

    /// Like [`Self::withdraw`], for a payment on one chain.
    pub async fn transfer(
        &self,
        wallet: &dyn WalletSigner,
        chain: ChainId,
        transfer_id: TransferId,
        recipient: Address,
        token: TokenId,
        amount: Amount,
    ) -> Result<OperationReceipt, ApiError> {
        let action = Action::Transfer { recipient, token, amount };
        self.execute_action(wallet, chain, transfer_id, action).await
    }

    /// Like [`Self::withdraw`], to create or mint a token. `wallet` is the token authority.
    pub async fn issue_token(
        &self,
        wallet: &dyn WalletSigner,
        chain: ChainId,
        transfer_id: TransferId,
        recipient: Address,
        operation: TokenOperation,
    ) -> Result<OperationReceipt, ApiError> {
        let action = Action::Issue { recipient, operation };
        self.execute_action(wallet, chain, transfer_id, action).await
    }

    /// Like [`Self::withdraw`], to pass the token authority from `wallet` to `authority`.
    pub async fn set_token_authority(
        &self,
        wallet: &dyn WalletSigner,
        chain: ChainId,
        transfer_id: TransferId,
        authority: Address,
    ) -> Result<OperationReceipt, ApiError> {
        let action = Action::SetTokenAuthority { authority };
        self.execute_action(wallet, chain, transfer_id, action).await
    }

    /// Verifies the receipts in the status, and the chain's signature on `Expired`. A withdrawal's status
    /// needs a gateway. A local operation's receipt holds only a content hash: check it with `OperationReceipt::is_for`.
    pub async fn get_transfer_status(
        &self,
        query: TransferQuery,
    ) -> Result<TransferStatus, ApiError> {
        self.read_transfer_status(query, false).await
    }

    /// With `allow_partial`, an output whose destination does not answer is `UnansweredDestination`.
    pub(crate) async fn read_transfer_status(
        &self,
        query: TransferQuery,
        allow_partial: bool,
    ) -> Result<TransferStatus, ApiError> {
        let call = self.caller.call(Some(query.source), |server| async move {
            let request = proto::GetTransferStatusRequest { allow_partial, ..query.into() };
            let response = server.stub.get_transfer_status(request).await?;
            let status = accept_field(response.into_owned().try_into())?;
            self.verify_status(&server, query, &status).await.map(|()| status)
        });
        call.await
    }

    pub(crate) async fn verify_queried_receipt(
        &self,
        server: &Server,
        query: TransferQuery,
        receipt: &OperationReceipt,
    ) -> Result<(), Failure> {
        let is_queried = |Exit { payment, .. }: &Exit| {
            payment.transfer_id == query.transfer_id
                && (payment.sender == query.sender || payment.terms == PaymentTerms::Sweep)
        };
        let (header, exits) = (&receipt.certificate.header, receipt.get_exits());
        check_match(header.chain == query.source && exits.iter().all(is_queried), "the receipt")?;
        // A sweep's exits name the swept wallets, and not its signer.
        if exits.iter().any(|exit| exit.payment.sender != query.sender) {
            let lookup = Box::pin(self.look_up_transfer(server, query)).await?;
            check_match(lookup.heights == [Some(header.height)], "the sweep's receipt")?;
        }
        self.verifier.verify(server, |keys, cache| receipt.verify(keys, cache)).await
    }

    pub(crate) async fn verify_status(
        &self,
        server: &Server,
        query: TransferQuery,
        status: &TransferStatus,
    ) -> Result<(), Failure> {
        if *status == TransferStatus::Expired {
            let lookup = Box::pin(self.look_up_transfer(server, query)).await?;
            let is_past = query.valid_until_ms.is_some_and(|it| it < lookup.certified_timestamp_ms);
            check_match(is_past && lookup.heights == [None], "the stage `expired`")?;
        }
        let TransferStatus::Certified { receipt, outputs } = status else { return Ok(()) };
        self.verify_queried_receipt(server, query, receipt).await?;
        for (exit, output) in receipt.get_exits().iter().zip(outputs) {
            match output {
                OutputStatus::Settled(credit) => self.verify_credit(server, credit, exit).await?,
                OutputStatus::Returned(receipt) => {
                    self.verify_return(server, receipt, exit).await?
                }
                OutputStatus::ExitCertified(_) | OutputStatus::ClaimCommitted { .. } => {}
            }
        }
        Ok(())
    }
}
