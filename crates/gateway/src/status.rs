//! Composes a transfer's status from its source and its destinations.
//!
//! Each read is linearizable, and a failed one fails the call, so a status never moves back.

use buttonwood_api::{ClaimWait, OutputStatus, TransferQuery, TransferStatus, proto};
use buttonwood_messages::chain::{ClientId, GetExitStatus, GetOperation, OperationStatus};
use buttonwood_protocol::OperationReceipt;

use crate::gateway::{CallResult, Gateway};

impl Gateway {
    pub async fn get_transfer_status(
        &self,
        client: ClientId,
        request: proto::GetTransferStatusRequest,
    ) -> CallResult<proto::GetTransferStatusResponse> {
        let TransferQuery { source, sender, transfer_id, valid_until_ms } = request.try_into()?;
        let call = GetOperation { sender, transfer_id };
        let status = match self.call_chain(client, source, 1, call).await? {
            OperationStatus::Unknown { certified_timestamp_ms } => match valid_until_ms {
                Some(time_ms) if time_ms < certified_timestamp_ms => TransferStatus::Expired,
                _ => TransferStatus::Unknown,
            },
            OperationStatus::Committed { height } => TransferStatus::Committed { height },
            OperationStatus::Certified(receipt) => {
                let outputs = self.get_output_statuses(client, &receipt).await?;
                TransferStatus::Certified { receipt, outputs }
            }
        };
        Ok((&status).into())
    }

    async fn get_output_statuses(
        &self,
        client: ClientId,
        receipt: &OperationReceipt,
    ) -> CallResult<Vec<OutputStatus>> {
        let is_over_quota = receipt.certificate.inclusion.is_over_quota;
        let statuses = receipt.get_exits().iter().map(|&exit| async move {
            self.check_chain(exit.destination).await?;
            if self.backend.get_registry().lacks_replicas(exit.destination) {
                return Ok(OutputStatus::ExitCertified(ClaimWait::ExternalDestination));
            }
            let status = self.call_chain(client, exit.destination, 1, GetExitStatus { exit }).await;
            status.map(|status| OutputStatus::new(&exit, is_over_quota, status))
        });
        futures::future::try_join_all(statuses).await
    }
}
