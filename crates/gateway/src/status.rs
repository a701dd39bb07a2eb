//! Composes a transfer's status from its source and its destinations.
//!
//! Each read is linearizable, and a failed one fails the call, so a status never moves back. With
//! `allow_partial`, an output whose read has failed is marked as unanswered instead.

use buttonwood_api::{ClaimWait, Detail, OutputStatus, TransferQuery, TransferStatus, proto};
use buttonwood_messages::chain::{
    ClientId, ExitStatus, GetExitStatus, GetOperation, OperationStatus,
};
use buttonwood_protocol::{ChainId, Exit, ProtocolVersion};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::admission::Permit;
use crate::chain_search::CHAIN_TIMEOUT;
use crate::gateway::{CallResult, Gateway, refuse_reply};

/// An output's future and its claim receipt take about twice the memory of an item.
const ITEMS_PER_OUTPUT: usize = 2;
/// The source's receipt proves this stage.
pub(crate) const UNANSWERED_OUTPUT: OutputStatus =
    OutputStatus::ExitCertified(ClaimWait::UnansweredDestination);

/// `protocol_version` is that of the request. An earlier client would not know a return's stage.
pub(crate) fn describe_status(
    status: &TransferStatus,
    protocol_version: Option<u32>,
    detail: Detail,
) -> CallResult<proto::GetTransferStatusResponse> {
    let knows_returns = protocol_version >= Some(ProtocolVersion::V2.to_number().into());
    match status.find_return().filter(|_| !knows_returns) {
        Some(receipt) => Err(proto::Error::from_return(receipt)),
        None => Ok(proto::GetTransferStatusResponse::new(status, detail)),
    }
}

impl Gateway {
    pub async fn get_transfer_status(
        &self,
        client: ClientId,
        request: proto::GetTransferStatusRequest,
    ) -> CallResult<proto::GetTransferStatusResponse> {
        let (allows_partial, version) = (request.allow_partial, request.protocol_version);
        let mut status = self.get_source_status(client, request.try_into()?).await?;
        if let TransferStatus::Certified { receipt, outputs } = &mut status {
            let is_over_quota = receipt.certificate.inclusion.is_over_quota;
            let read_output = |exit| async move {
                if !allows_partial {
                    return self.get_output_status(client, exit, is_over_quota).await;
                }
                let deadline = Instant::now() + CHAIN_TIMEOUT;
                Ok(self.get_partial_output_status(client, exit, is_over_quota, deadline).await)
            };
            let exits = receipt.get_exits();
            let reads = exits.iter().map(|exit| (exit.destination, read_output(*exit))).collect();
            *outputs = self.join_destination_reads(client, exits.len(), reads).await?;
        }
        let mut response = describe_status(&status, version, Detail::Readable)?;
        if let TransferStatus::Certified { receipt, outputs } = &status {
            let exits = receipt.get_exits().iter().enumerate();
            let exits = exits.filter(|(index, _)| {
                matches!(&outputs[*index], OutputStatus::ExitCertified(wait) if wait.is_outcome_unknown())
            });
            let height = receipt.certificate.header.height;
            for index in self.find_credited_returns(client, Vec::from_iter(exits), height).await {
                response.outputs[index].has_credited_return = true;
            }
        }
        Ok(response)
    }

    /// A certified status has no outputs yet.
    pub async fn get_source_status(
        &self,
        client: ClientId,
        TransferQuery { source, sender, transfer_id, valid_until_ms }: TransferQuery,
    ) -> CallResult<TransferStatus> {
        Ok(match self.call_chain(client, source, 1, GetOperation { sender, transfer_id }).await? {
            OperationStatus::Unknown { certified_timestamp_ms } => match valid_until_ms {
                Some(time_ms) if time_ms < certified_timestamp_ms => TransferStatus::Expired,
                _ => TransferStatus::Unknown,
            },
            OperationStatus::Committed { height } => TransferStatus::Committed { height },
            OperationStatus::Certified(receipt) => {
                TransferStatus::Certified { receipt, outputs: Vec::new() }
            }
        })
    }

    /// Runs all `reads` at once. Until the last has ended, their `output_count` outputs all count toward
    /// the share of the first unanswered one's destination, so a stalled chain fills no other's share.
    pub async fn join_destination_reads<T>(
        &self,
        client: ClientId,
        output_count: usize,
        mut reads: Vec<(ChainId, impl Future<Output = CallResult<T>>)>,
    ) -> CallResult<Vec<T>> {
        if reads.len() == 1 {
            // A single read counts itself.
            let (_, read) = reads.remove(0);
            drop(reads);
            return Ok(vec![read.await?]);
        }
        let destinations = Vec::from_iter(reads.iter().map(|(destination, _)| *destination));
        let reads = reads.into_iter().enumerate();
        let mut reads: FuturesUnordered<_> =
            reads.map(|(index, (_, read))| read.map(move |output| (index, output))).collect();
        let mut outputs = Vec::from_iter(destinations.iter().map(|_| None));
        let mut permit = None::<Permit>;
        for (first_index, destination) in destinations.into_iter().enumerate() {
            while outputs[first_index].is_none() {
                permit.take_if(|permit| permit.chain != destination);
                if permit.is_none() {
                    let item_count = ITEMS_PER_OUTPUT * output_count;
                    permit = Some(self.admission.try_acquire(client, destination, item_count)?);
                }
                let (index, output) = reads.next().await.expect("each output has a read");
                outputs[index] = Some(output?);
            }
        }
        Ok(outputs.into_iter().flatten().collect())
    }

    pub async fn get_partial_output_status(
        &self,
        client: ClientId,
        exit: Exit,
        is_over_quota: bool,
        deadline: Instant,
    ) -> OutputStatus {
        let answer =
            timeout_at(deadline, self.get_output_status(client, exit, is_over_quota)).await;
        match answer {
            // A recovery has voided the exit since its source was read, or the destination lies.
            Ok(Ok(OutputStatus::Settled(credit))) if credit.exit != exit => UNANSWERED_OUTPUT,
            Ok(Ok(status)) => status,
            _ => UNANSWERED_OUTPUT,
        }
    }

    async fn get_output_status(
        &self,
        client: ClientId,
        exit: Exit,
        is_over_quota: bool,
    ) -> CallResult<OutputStatus> {
        let destination = exit.destination;
        self.check_chain(destination).await?;
        if let Some(receipt) = self.find_refund(client, &exit).await? {
            return Ok(OutputStatus::Returned(receipt));
        }
        if self.backend.get_registry().lacks_replicas(destination) {
            return Ok(OutputStatus::ExitCertified(ClaimWait::ExternalDestination));
        }
        let status = self.call_chain(client, destination, 1, GetExitStatus { exit }).await?;
        match status {
            ExitStatus::Returned(receipt) if !receipt.is_for(&exit) => {
                Err(refuse_reply(destination))
            }
            status => Ok(OutputStatus::new(&exit, is_over_quota, status)),
        }
    }
}
