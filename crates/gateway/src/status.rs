//! Composes a transfer's status from its source and its destinations.
//!
//! Each read is linearizable, and a failed one fails the call, so a status never moves back. With
//! `allow_partial`, an output whose read has failed is marked as unanswered instead.

use buttonwood_api::{ClaimWait, OutputStatus, TransferQuery, TransferStatus, proto};
use buttonwood_messages::chain::{ClientId, GetExitStatus, GetOperation, OperationStatus};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, Exit, OperationReceipt};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;

use crate::admission::Permit;
use crate::chain_search::CHAIN_TIMEOUT;
use crate::gateway::{CallResult, Gateway};

/// Waiting statuses share the item limits as one further chain does, so a stalled destination takes no
/// share of their source.
const STATUS_ADMISSION_KEY: ChainId = ChainId(u32::MAX);
/// An output's future and its claim receipt take about twice the memory of an item.
const ITEMS_PER_OUTPUT: usize = 2;

impl Gateway {
    pub async fn get_transfer_status(
        &self,
        client: ClientId,
        request: proto::GetTransferStatusRequest,
    ) -> CallResult<proto::GetTransferStatusResponse> {
        let allows_partial = request.allow_partial;
        let TransferQuery { source, sender, transfer_id, valid_until_ms } = request.try_into()?;
        let call = GetOperation { sender, transfer_id };
        let status = self.call_chain(client, source, 1, call).await?;
        let _permit = self.admit_outputs(client, &status)?;
        let status = match status {
            OperationStatus::Unknown { certified_timestamp_ms } => match valid_until_ms {
                Some(time_ms) if time_ms < certified_timestamp_ms => TransferStatus::Expired,
                _ => TransferStatus::Unknown,
            },
            OperationStatus::Committed { height } => TransferStatus::Committed { height },
            OperationStatus::Certified(receipt) if allows_partial => {
                return Ok(self.get_partial_status(client, receipt).await);
            }
            OperationStatus::Certified(receipt) => {
                let exits = receipt.get_exits().iter();
                let outputs =
                    try_join_all(exits.map(|exit| self.get_output_status(client, &receipt, *exit)))
                        .await?;
                TransferStatus::Certified { receipt, outputs }
            }
        };
        Ok((&status).into())
    }

    /// Counts a withdrawal's outputs until the slowest is answered. The read of a single one counts itself.
    fn admit_outputs(
        &self,
        client: ClientId,
        status: &OperationStatus,
    ) -> Result<Option<Permit>, ApiError> {
        let OperationStatus::Certified(receipt) = status else { return Ok(None) };
        let output_count = receipt.get_exits().len();
        let acquire = || {
            self.admission.try_acquire(
                client,
                STATUS_ADMISSION_KEY,
                ITEMS_PER_OUTPUT * output_count,
            )
        };
        (output_count > 1).then(acquire).transpose().map_err(|_| {
            let message = format!("the status of {output_count} more outputs exceeds this client's share of the items in flight");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }

    async fn get_partial_status(
        &self,
        client: ClientId,
        receipt: OperationReceipt,
    ) -> proto::GetTransferStatusResponse {
        let reads = receipt
            .get_exits()
            .iter()
            .map(|exit| timeout(CHAIN_TIMEOUT, self.get_output_status(client, &receipt, *exit)));
        let answers =
            Vec::from_iter(join_all(reads).await.into_iter().map(|answer| answer.ok()?.ok()));
        // The receipt proves this stage. What the output waits for is replaced below.
        let placeholder = OutputStatus::ExitCertified(ClaimWait::AutomaticDelivery);
        let outputs =
            answers.iter().map(|answer| answer.as_ref().unwrap_or(&placeholder)).cloned().collect();
        let mut response =
            proto::GetTransferStatusResponse::from(&TransferStatus::Certified { receipt, outputs });
        for (output, answer) in response.outputs.iter_mut().zip(answers) {
            if answer.is_none() {
                output.waiting_for = proto::WaitingFor::WAITING_FOR_UNANSWERED_DESTINATION.into();
                response.waiting_for = output.waiting_for;
            }
        }
        response
    }

    async fn get_output_status(
        &self,
        client: ClientId,
        receipt: &OperationReceipt,
        exit: Exit,
    ) -> CallResult<OutputStatus> {
        self.check_chain(exit.destination).await?;
        if self.backend.get_registry().lacks_replicas(exit.destination) {
            return Ok(OutputStatus::ExitCertified(ClaimWait::ExternalDestination));
        }
        let status = self.call_chain(client, exit.destination, 1, GetExitStatus { exit }).await?;
        Ok(OutputStatus::new(&exit, receipt.certificate.inclusion.is_over_quota, status))
    }
}
