//! [`CreditWaits`]: the calls that wait for credits, by source position. A certified epoch costs one
//! look-up for each of its credits, and wakes only the calls that it answers.

use std::collections::BTreeMap;

use buttonwood_protocol::{ChainId, Exit, Height, Position};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::state::tables::ItemLocation;

/// The index of an exit in its wait, and where it was credited.
type LocatedCredit = (usize, ItemLocation);

/// The replica's budget for waits bounds it.
#[derive(Default)]
pub struct CreditWaits(Mutex<Table>);

#[derive(Default)]
struct Table {
    next_id: u64,
    /// Each waited exit has its own id. An entry sends at most once, which bounds its channel.
    entries: BTreeMap<(ChainId, Position, u64), (usize, mpsc::UnboundedSender<LocatedCredit>)>,
}

/// Stays registered until it is dropped.
pub struct CreditWait<'a> {
    waits: &'a CreditWaits,
    exits: &'a [Exit],
    first_id: u64,
    /// Receives the credits of the epochs that are certified after the registration.
    pub credits: mpsc::UnboundedReceiver<LocatedCredit>,
}

impl CreditWaits {
    pub fn register_exits<'a>(&'a self, exits: &'a [Exit]) -> CreditWait<'a> {
        let ((sender, credits), mut table) = (mpsc::unbounded_channel(), self.0.lock());
        let first_id = table.next_id;
        table.next_id += exits.len() as u64;
        for ((index, exit), id) in exits.iter().enumerate().zip(first_id..) {
            table.entries.insert((exit.source, exit.position, id), (index, sender.clone()));
        }
        CreditWait { waits: self, exits, first_id, credits }
    }

    /// `credits` are those of the certified epoch at `height`, in order.
    pub fn report_credits(&self, height: Height, credits: &[Exit]) {
        let entries = &mut self.0.lock().entries;
        for (index, &Exit { source, position, .. }) in (0..).zip(credits) {
            if entries.is_empty() {
                return;
            }
            let keys = (source, position, 0)..=(source, position, u64::MAX);
            for (_, (exit_index, sender)) in entries.extract_if(keys, |_, _| true) {
                sender.send((exit_index, ItemLocation { height, index })).ok();
            }
        }
    }
}

impl Drop for CreditWait<'_> {
    fn drop(&mut self) {
        let entries = &mut self.waits.0.lock().entries;
        for (exit, id) in self.exits.iter().zip(self.first_id..) {
            entries.remove(&(exit.source, exit.position, id));
        }
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::build_withdrawal;

    use super::*;

    #[test]
    fn credit_reaches_each_wait_for_its_position_once_and_a_dropped_wait_leaves_no_entry() {
        let build_exit = |(source, position)| Exit {
            source: ChainId(source),
            position: Position(position),
            range_start: Position(0),
            destination: ChainId(9),
            payment: build_withdrawal(9, 1).payment,
        };
        let (waits, exits) = (CreditWaits::default(), [(0, 5), (0, 6), (0, 6)].map(build_exit));
        let mut registered = [&exits[..], &exits[..1]].map(|exits| waits.register_exits(exits));
        for height in [Height(3), Height(4)] {
            waits.report_credits(height, &[(1, 5), (0, 6)].map(build_exit));
        }
        let received = registered.each_mut().map(|wait| {
            let credits = std::iter::from_fn(|| wait.credits.try_recv().ok());
            Vec::from_iter(credits.map(|(index, it)| (index, it.height.0, it.index)))
        });
        assert_eq!(received, [vec![(1, 3, 1), (2, 3, 1)], vec![]]);
        drop(registered);
        assert!(waits.0.lock().entries.is_empty());
    }
}
