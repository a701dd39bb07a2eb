//! Writes CSV files whose fields never need quotes.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::Context;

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
