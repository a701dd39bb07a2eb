//! Reads of every kind, each sent once, to a gateway, the leader or a replica that may be stale.

use buttonwood_messages::chain::{
    ChainRequest, GetBalances, GetCertificate, GetClaim, GetClaimProof, GetExitStatus,
    GetOperation, ReadEpochs, ReadTransfers,
};
use buttonwood_messages::credit_waits::{WaitForCredits, WaitMode};
use buttonwood_messages::listing::{EntryKind, ListHistory, Order};
use buttonwood_messages::statement::{GetStatement, StatementScope};
use buttonwood_protocol::{ChainId, Height, TransferKind};

use super::Generator;
use crate::{Target, get_token};

impl Generator {
    pub(super) async fn run_read(self) {
        let mut target = self.draw_target();
        let read = self.draw_read();
        // A read that follows the network's status at once must cover the heights in it.
        if read.is_none() || self.draw_one_in(8) {
            self.client.read_checkpoint(self.draw_target()).await;
        }
        let Some((chain, request)) = read else { return };
        let has_public_call = !matches!(
            request,
            ChainRequest::GetExitStatus(_)
                | ChainRequest::ReadTransfers(_)
                | ChainRequest::ReadEpochs(_)
                | ChainRequest::WaitForCredits(_)
                | ChainRequest::GetStatement(_)
        );
        if matches!(target, Target::Gateway | Target::WaitingGateway { .. }) && !has_public_call {
            target = Target::Leader;
        }
        drop(self.client.send_request(chain, target, request).await);
    }

    /// The period ends at about the present, so it may be incomplete.
    fn draw_statement(&self) -> GetStatement {
        let scope = StatementScope {
            wallet: self.draw_one_in(2).then(|| self.draw_wallet()),
            token: self.draw_one_in(4).then(|| get_token(self.draw_chain())),
        };
        let now_ms = self.client.endpoint.get_host().get_unix_time_ms();
        let from_ms = now_ms - self.client.draw_below(5_000);
        let to_ms = self.draw_one_in(2).then(|| from_ms + self.client.draw_below(3_000));
        GetStatement { scope, from_ms, to_ms, progress: None }
    }

    /// Returns `None` for a read of the aggregator.
    fn draw_read(&self) -> Option<(ChainId, ChainRequest)> {
        let knowledge = self.knowledge.lock();
        let draw_exit = || self.draw_item(&knowledge.exits);
        let draw_claim = || match self.draw_one_in(2) {
            true => self.draw_item(&knowledge.acknowledged_claims),
            false => draw_exit().map(|(exit, _)| exit),
        };
        Some(match self.client.draw_below(18) {
            0..=2 => {
                let exit = draw_claim()?;
                (exit.destination, GetClaim { source: exit.source, position: exit.position }.into())
            }
            3..=4 => draw_claim().map(|exit| (exit.destination, GetExitStatus { exit }.into()))?,
            5..=7 => {
                let signed = self.draw_item(&knowledge.operations)?;
                let (sender, transfer_id) = (signed.compute_sender(), signed.operation.transfer_id);
                (signed.operation.chain, GetOperation { sender, transfer_id }.into())
            }
            8..=9 => {
                let token = self.draw_one_in(2).then(|| get_token(self.draw_chain()));
                let wallets = self.client.network.wallets.clone();
                (self.draw_chain(), GetBalances { wallets, token }.into())
            }
            10 => (self.draw_chain(), GetCertificate { height: None }.into()),
            11 => {
                let (exit, height) = draw_exit()?;
                let height = Height(1 + self.client.draw_below(height.0 + 2));
                (exit.source, GetCertificate { height: Some(height) }.into())
            }
            12..=13 => {
                let (exit, height) = draw_exit()?;
                let root_height = Height(height.0 + self.client.draw_below(12));
                let exit_root_height = self.draw_one_in(2).then_some(root_height);
                let call =
                    GetClaimProof { position: exit.position, max_exit_count: 4, exit_root_height };
                (exit.source, call.into())
            }
            14 => {
                let (exit, from_height) = draw_exit()?;
                let kind = [TransferKind::Exits, TransferKind::Credits][self.draw_index(2)];
                match self.draw_one_in(4) {
                    true => (exit.source, ReadTransfers { kind, from_height }.into()),
                    false => (exit.source, ReadEpochs { from_height, max_count: 2 }.into()),
                }
            }
            15 if self.draw_one_in(2) => (self.draw_chain(), self.draw_statement().into()),
            15 => {
                let (kinds, order) = (EntryKind::ALL.into(), Order::NewestFirst);
                let call = ListHistory {
                    wallet: self.draw_wallet(),
                    kinds,
                    order,
                    after: None,
                    max_count: 4,
                    reference: super::writes::derive_reference(self.draw_amount()),
                };
                (self.draw_chain(), call.into())
            }
            16 => {
                let exit = draw_claim()?;
                let others = knowledge.exits.iter().rev().take(8).map(|(exit, _)| *exit);
                let exits = others.chain([exit]).filter(|it| it.destination == exit.destination);
                let mode = match exit.position.0 % 2 {
                    0 => WaitMode::UntilClaimedOrHeld,
                    _ => WaitMode::LinearizableRead,
                };
                let call = WaitForCredits { exits: exits.collect(), mode };
                (exit.destination, call.into())
            }
            _ => return None,
        })
    }
}
