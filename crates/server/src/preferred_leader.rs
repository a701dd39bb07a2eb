//! Follows the file in which the controller names a chain's preferred sequencer.
//!
//! The supervisor announces a change with SIGWINCH. Unlike SIGHUP, that signal is ignored by a process
//! that has not installed its handler yet.

use std::path::{Path, PathBuf};
use std::{fs, io};

use buttonwood_chain::ChainHandle;
use buttonwood_protocol::REPLICA_COUNT;
use buttonwood_runtime::Host;
use futures::{Stream, StreamExt, stream};

/// Reads `path` now, and after each of `changes`.
pub async fn watch_preferred_leader(
    host: Host,
    path: PathBuf,
    changes: impl Stream<Item = ()>,
    chain: ChainHandle,
) {
    let mut reads = std::pin::pin!(stream::iter([()]).chain(changes));
    while reads.next().await.is_some() {
        let own_path = path.clone();
        match host.run_blocking(move || read_preferred_leader(&own_path)).await {
            Ok(index) => chain.override_preferred_leader(index),
            Err(error) => tracing::warn!(%error, "ignoring {}", path.display()),
        }
    }
}

/// Returns `None` if the file is absent or empty.
fn read_preferred_leader(path: &Path) -> io::Result<Option<u8>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        result => result?,
    };
    match text.trim().parse() {
        Ok(index) if index < REPLICA_COUNT => Ok(Some(index)),
        _ if text.trim().is_empty() => Ok(None),
        _ => Err(io::Error::other(format!(
            "it holds {text:?}; expected a replica index below {REPLICA_COUNT}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_replica_index_overrides_the_setting() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("preferred-leader");
        assert_eq!(read_preferred_leader(&path).unwrap(), None);
        for (text, expected) in [("2\n", Some(Some(2))), ("", Some(None)), ("3", None), ("x", None)]
        {
            fs::write(&path, text).unwrap();
            assert_eq!(read_preferred_leader(&path).ok(), expected, "{text:?}");
        }
    }
}
