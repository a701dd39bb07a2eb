//! [`Merge`]: combines runs into one, in steps of bounded size.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use super::fingerprint::Entry;
use super::run::{IdRange, RunCursor};
use super::run_set::LiveRun;
use super::run_writer::{RunOutput, RunWriter};
use crate::error::Result;

pub struct Merge {
    /// As they were at the start.
    pub inputs: Vec<LiveRun>,
    pub writer: RunWriter,
    /// The output's, which follows the truncations since the start.
    pub location_end: u64,
    /// By input.
    cursors: Vec<RunCursor>,
    /// The next entry of each unfinished input, with the input's index.
    heads: BinaryHeap<Reverse<(Entry, usize)>>,
}

impl Merge {
    pub fn start(inputs: Vec<LiveRun>, output: RunOutput) -> Result<Self> {
        let ranges = inputs.iter().map(|input| input.run.record.ids);
        let ids = ranges.reduce(IdRange::merge_range);
        let mut cursors = Vec::from_iter(
            inputs.iter().map(|input| RunCursor::new(input.run.clone(), 0..=u64::MAX)),
        );
        let mut heads = BinaryHeap::new();
        for (index, cursor) in cursors.iter_mut().enumerate() {
            heads.extend(cursor.next().transpose()?.map(|entry| Reverse((entry, index))));
        }
        let writer = RunWriter::new(output, ids.expect("a merge has inputs"));
        Ok(Self { inputs, writer, location_end: u64::MAX, cursors, heads })
    }

    /// Moves up to `entry_count` entries, and returns whether none is left.
    pub fn advance(&mut self, entry_count: usize) -> Result<bool> {
        for _ in 0..entry_count {
            let Some(mut head) = self.heads.peek_mut() else { break };
            let Reverse((entry, index)) = *head;
            match self.cursors[index].next().transpose()? {
                Some(next) => *head = Reverse((next, index)),
                None => _ = PeekMut::pop(head),
            }
            if entry.location < self.inputs[index].location_end {
                self.writer.add_entry(entry)?;
            }
        }
        Ok(self.heads.is_empty())
    }
}
