//! Writes CSV files whose fields never need quotes.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::Context;
use rayon::prelude::*;

const ITEMS_PER_TASK: usize = 8_192;
/// Bounds the text in memory.
const TASKS_PER_ROUND: usize = 256;

/// Displays `None` as an empty field.
pub(crate) struct OptionalField<T>(pub Option<T>);

impl<T: Display> Display for OptionalField<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.as_ref().map_or(Ok(()), |value| value.fmt(formatter))
    }
}

pub(crate) fn write_csv(
    path: &Path,
    columns: &[&str],
    write_rows: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> anyhow::Result<()> {
    let result = File::create(path).map(BufWriter::new).and_then(|mut file| {
        writeln!(file, "{}", columns.join(","))?;
        write_rows(&mut file)?;
        file.flush()
    });
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Writes the rows of each index below `item_count`, which all cores format.
pub(crate) fn write_large_csv(
    path: &Path,
    columns: &[&str],
    item_count: usize,
    write_rows: impl Fn(&mut Vec<u8>, usize) -> io::Result<()> + Sync,
) -> anyhow::Result<()> {
    let format_task = |start: usize| {
        let mut bytes = Vec::new();
        let mut indexes = start..item_count.min(start + ITEMS_PER_TASK);
        indexes.try_for_each(|index| write_rows(&mut bytes, index)).map(|()| bytes)
    };
    let starts = Vec::from_iter((0..item_count).step_by(ITEMS_PER_TASK));
    write_csv(path, columns, |file| {
        starts.chunks(TASKS_PER_ROUND).try_for_each(|starts| {
            let texts = Vec::from_par_iter(starts.par_iter().copied().map(format_task));
            texts.into_iter().try_for_each(|bytes| file.write_all(&bytes?))
        })
    })
}
