//! Composes a transfer's status from its source and its destinations.
//!
//! Each read is linearizable, and a failed one fails the call, so a status never moves back. With
//! `allow_partial`, an output whose read has failed is marked as unanswered instead.

use buttonwood_api::{ClaimWait, OutputStatus, TransferQuery, TransferStatus, proto};
use buttonwood_messages::chain::{ClientId, GetExitStatus, GetOperation, OperationStatus};
use buttonwood_protocol::{Exit, OperationReceipt};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::timeout;

use crate::admission::Permit;
use crate::chain_search::CHAIN_TIMEOUT;
use crate::gateway::{CallResult, Gateway};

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
        let status = match status {
            OperationStatus::Unknown { certified_timestamp_ms } => match valid_until_ms {
                Some(time_ms) if time_ms < certified_timestamp_ms => TransferStatus::Expired,
                _ => TransferStatus::Unknown,
            },
            OperationStatus::Committed { height } => TransferStatus::Committed { height },
            OperationStatus::Certified(receipt) if allows_partial => {
                return self.get_partial_status(client, receipt).await;
            }
            OperationStatus::Certified(receipt) => {
                let read_output = |exit| self.get_output_status(client, &receipt, exit);
                let outputs = self.read_outputs(client, receipt.get_exits(), read_output).await?;
                TransferStatus::Certified { receipt, outputs }
            }
        };
        Ok((&status).into())
    }

    /// Runs `read_output` for all of `exits` at once. Until the last has ended, they all count toward the
    /// share of the first unanswered one's destination, so a stalled chain fills no other's share.
    async fn read_outputs<T, F: Future<Output = CallResult<T>>>(
        &self,
        client: ClientId,
        exits: &[Exit],
        read_output: impl Fn(Exit) -> F,
    ) -> CallResult<Vec<T>> {
        if let [exit] = exits {
            // The read of a single output counts itself.
            return Ok(vec![read_output(*exit).await?]);
        }
        let start_read =
            |(index, exit): (usize, &Exit)| read_output(*exit).map(move |it| (index, it));
        let mut reads = FuturesUnordered::from_iter(exits.iter().enumerate().map(start_read));
        let mut outputs = Vec::from_iter(exits.iter().map(|_| None));
        let mut permit = None::<Permit>;
        for (first_index, &Exit { destination, .. }) in exits.iter().enumerate() {
            while outputs[first_index].is_none() {
                permit.take_if(|permit| permit.chain != destination);
                if permit.is_none() {
                    let item_count = ITEMS_PER_OUTPUT * exits.len();
                    permit = Some(self.admission.try_acquire(client, destination, item_count)?);
                }
                let (index, output) = reads.next().await.expect("each output has a read");
                outputs[index] = Some(output?);
            }
        }
        Ok(outputs.into_iter().flatten().collect())
    }

    async fn get_partial_status(
        &self,
        client: ClientId,
        receipt: OperationReceipt,
    ) -> CallResult<proto::GetTransferStatusResponse> {
        let read_output = |exit| {
            timeout(CHAIN_TIMEOUT, self.get_output_status(client, &receipt, exit))
                .map(|answer| Ok(answer.ok().and_then(Result::ok)))
        };
        let answers = self.read_outputs(client, receipt.get_exits(), read_output).await?;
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
        Ok(response)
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
