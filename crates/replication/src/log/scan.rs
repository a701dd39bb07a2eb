//! [`LogScan`]: verifies the records that a restart would need, in steps of bounded size.

use std::io;

use super::Log;
use super::segment::Location;

/// One pass over the segments that hold an entry or the hard state.
#[derive(Default)]
pub(crate) struct LogScan {
    /// The sequence number and offset up to which the pass has verified.
    position: (u64, u64),
    /// The end of the log when the pass began, so that new records cannot prolong it.
    end_position: Option<(u64, u64)>,
}

fn get_end_position(location: &Location) -> (u64, u64) {
    (location.segment.sequence, location.range.end)
}

impl LogScan {
    /// Verifies about `max_bytes`, and returns their number. Fewer than `max_bytes` end the pass.
    /// Blocks.
    pub fn scan_records(&mut self, log: &Log, max_bytes: usize) -> io::Result<usize> {
        let mut read_bytes = 0;
        while read_bytes < max_bytes
            && let Some(next) = self.select_records(log, max_bytes - read_bytes)
        {
            let Location { segment, range } = &next;
            let result = segment.check_path(&**log.0.host.get_file_system());
            let result = result.and_then(|_| segment.read_records(range.clone()));
            // A segment that was purged meanwhile may have been recycled.
            let is_needed = |location: Location| location.segment.sequence == segment.sequence;
            if let Err(error) = result
                && self.select_records(log, 1).is_some_and(is_needed)
            {
                return Err(error);
            }
            read_bytes += (range.end - range.start) as usize;
            self.position = get_end_position(&next);
        }
        Ok(read_bytes)
    }

    /// Returns the next records of one segment. Recovery reads a segment from its start, so they
    /// include the obsolete records before an entry.
    fn select_records(&mut self, log: &Log, max_bytes: usize) -> Option<Location> {
        let state = log.lock_state();
        let list_locations = || state.index.iterate_locations().chain(&state.last_location);
        self.end_position =
            self.end_position.or_else(|| list_locations().last().map(get_end_position));
        let mut remaining = list_locations()
            .skip_while(|location| get_end_position(location) <= self.position)
            .take_while(|location| Some(get_end_position(location)) <= self.end_position);
        let first = remaining.next()?;
        let sequence = first.segment.sequence;
        let start = if sequence == self.position.0 { self.position.1 } else { 0 };
        let limit = (sequence, start + max_bytes as u64);
        let last = remaining.take_while(|location| get_end_position(location) <= limit).last();
        Some(Location {
            segment: first.segment.clone(),
            range: start..last.unwrap_or(first).range.end,
        })
    }
}
