//! Reads the text and TOML files that people edit.

use std::path::Path;

use serde::de::DeserializeOwned;

use super::read_prefix;
use crate::{ConfigError, ConfigErrorCode};

const MAX_TEXT_FILE_BYTES: u64 = 64 << 20;

pub fn remove_byte_order_mark(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}

pub fn read_bounded_file(path: &Path, max_bytes: u64) -> Result<Vec<u8>, ConfigError> {
    let check_length = |length: u64| {
        let cause = format!("the file has more than {max_bytes} bytes");
        (length <= max_bytes).then_some(()).ok_or(ConfigError::new(
            ConfigErrorCode::Malformed,
            path,
            cause,
        ))
    };
    check_length(path.metadata().map_or(0, |metadata| metadata.len()))?;
    // A pipe has no length.
    let bytes = read_prefix(path, max_bytes + 1)?;
    check_length(bytes.len() as u64).map(|()| bytes)
}

/// Returns UTF-8 text without its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String, ConfigError> {
    let refuse = |cause: String| ConfigError::new(ConfigErrorCode::Malformed, path, cause);
    let bytes = read_bounded_file(path, MAX_TEXT_FILE_BYTES)?;
    let text = str::from_utf8(&bytes).map_err(|error| refuse(format!("not UTF-8: {error}")))?;
    Ok(remove_byte_order_mark(text).to_owned())
}

/// An error names the line or the key.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = read_text_file(path)?;
    let table = text.parse::<toml::Table>().map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        let cause = format!("line {line}: {}", error.message());
        ConfigError::new(ConfigErrorCode::Malformed, path, cause)
    })?;
    serde_path_to_error::deserialize(table).map_err(|error| {
        let (key, cause) = (error.path().to_string(), error.inner().message());
        let (code, key) = match cause.strip_prefix("missing field ") {
            Some(field) => {
                let key = format!("{key}.{}", field.trim_matches('`'));
                (ConfigErrorCode::MissingKey, key.trim_start_matches('.').to_owned())
            }
            None if cause.starts_with("unknown field") => (ConfigErrorCode::UnknownKey, key),
            None => (ConfigErrorCode::InvalidValue, key),
        };
        ConfigError::new(code, path, cause).with_key(&key)
    })
}
