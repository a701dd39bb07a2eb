//! Damages a stopped replica's Raft log. It reads the frozen record format of the replication crate.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::bail;

use crate::trace::LogDamage;

const HEADER_BYTES: usize = 8;

/// Returns the payload of each valid record of segment `sequence`, without the padding records.
fn list_payloads(sequence: u64, bytes: &[u8]) -> Vec<Range<usize>> {
    const PADDING_TAG: u8 = 3;
    let find_payload = |offset: usize| {
        let (length, rest) = bytes[offset..].split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
        let actual = crc32fast::hash(&[&sequence.to_le_bytes(), payload].concat());
        let start = offset + HEADER_BYTES;
        (actual == u32::from_le_bytes(*checksum)).then_some(start..start + payload.len())
    };
    std::iter::successors(find_payload(0), |previous| find_payload(previous.end))
        .filter(|payload| bytes.get(payload.start) != Some(&PADDING_TAG))
        .collect()
}

/// Damages the newest segment that has records, and returns a description.
pub(super) fn damage_log(data_directory: &Path, damage: LogDamage) -> anyhow::Result<String> {
    let entries = fs::read_dir(data_directory.join("log"))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<anyhow::Result<Vec<_>>>()?;
    paths.sort();
    for path in paths.iter().rev() {
        let Some(sequence) = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) else {
            continue;
        };
        let bytes = fs::read(path)?;
        let payloads = list_payloads(sequence, &bytes);
        let Some(last_index) = payloads.len().checked_sub(1) else { continue };
        let index = if damage == LogDamage::TornTail { last_index } else { last_index / 2 };
        let middle = payloads[index].start.midpoint(payloads[index].end);
        let end = if damage == LogDamage::TornTail { payloads[index].end } else { middle + 1 };
        let inverted = Vec::from_iter(bytes[middle..end].iter().map(|byte| !byte));
        let file = fs::File::options().write(true).open(path)?;
        file.write_all_at(&inverted, middle as u64)?;
        file.sync_all()?;
        return Ok(format!(
            "damaged record {} of {} in segment {sequence}",
            index + 1,
            payloads.len()
        ));
    }
    bail!("the log in {} has no record", data_directory.display())
}
