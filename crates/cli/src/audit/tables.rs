//! The rows of the auditor's reports, and their CSV form.

use std::path::Path;

use buttonwood_audit::Total;
use buttonwood_input::{BASE_UNIT_SUFFIX, insert_decimal_point};
use buttonwood_protocol::{Registry, TokenId};
use serde_json::Value;

use crate::failure::{Failure, IoContext};
use crate::output::{OutputFile, escape_cell};

/// Returns `total` in the token's decimals, or with [`BASE_UNIT_SUFFIX`] if it is not listed.
pub fn format_total(total: Total, token: TokenId, registry: &Registry) -> String {
    let Some(listing) = registry.get_token_listing(token) else {
        return format!("{total}{BASE_UNIT_SUFFIX}");
    };
    let sign = if total < 0 { "-" } else { "" };
    format!("{sign}{}", insert_decimal_point(&total.abs().to_string(), listing.decimals))
}

/// Writes the `columns` of the objects `rows`.
pub fn write_csv(
    path: &Path,
    columns: &[&str],
    rows: impl Iterator<Item = Value>,
) -> Result<(), Failure> {
    let output = OutputFile::create(path)?;
    let write_rows = || -> csv::Result<()> {
        let mut writer = csv::Writer::from_writer(output.get_file());
        writer.write_record(columns)?;
        for row in rows {
            let cells = columns.iter().map(|column| match (&row[column], *column) {
                (Value::Null, _) => String::new(),
                // A spreadsheet would read `0:0` as a time of day.
                (Value::String(token), "token") => format!("token {token}"),
                (Value::String(text), "symbol") => escape_cell(text).into_owned(),
                (Value::String(text), _) => text.clone(),
                (value, _) => value.to_string(),
            });
            writer.write_record(cells)?;
        }
        Ok(writer.flush()?)
    };
    write_rows().with_action(format_args!("write {}", path.display()))?;
    output.finish()
}
