//! API keys: which requests a server with an `api_keys_file` answers.
//!
//! A handler gets its client only from `ApiService::authorize_call`, which takes a request with an
//! [`AccessRule`]. So a call without a rule does not compile.

mod rules;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::{ApiKey, KeyScope, parse_api_keys};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::Hash;
use buttonwood_runtime::Host;
use foldhash::HashMap;
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use parking_lot::RwLock;

pub(crate) use self::rules::{AccessRule, report_denial};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The hash of the API key that a request has presented, if any.
#[derive(Clone, Copy, Default)]
pub(crate) struct Credential(Option<Hash>);

pub(crate) struct AccessControl {
    /// `None` without an `api_keys_file`, when everyone may read everything.
    table: Option<RwLock<KeyTable>>,
}

#[derive(Default)]
struct KeyTable {
    scopes: HashMap<Hash, Arc<KeyScope>>,
    /// The first fault of the file. An invalid line grants nothing, and nor does an unreadable file.
    error: Option<String>,
}

/// The chains that a request may read.
#[derive(Clone)]
pub(crate) struct Scope(Option<Arc<KeyScope>>);

impl std::ops::Deref for Scope {
    type Target = KeyScope;

    fn deref(&self) -> &KeyScope {
        self.0.as_deref().unwrap_or(&KeyScope::AllChains)
    }
}

impl KeyTable {
    /// The file is often read-only, which `Host`'s file system cannot open, and is never simulated.
    fn read(path: &Path) -> Self {
        let entries = match std::fs::read(path) {
            Ok(bytes) => parse_api_keys(&String::from_utf8_lossy(&bytes)),
            Err(error) => vec![Err(error.to_string())],
        };
        let error = entries.iter().find_map(|entry| entry.as_ref().err());
        Self {
            error: error.map(|cause| format!("api_keys_file {}: {cause}", path.display())),
            scopes: entries.into_iter().flatten().map(|it| (it.hash, Arc::new(it.scope))).collect(),
        }
    }
}

impl AccessControl {
    /// With `has_keys`, it refuses every request until [`Self::follow_file`].
    pub fn new(has_keys: bool) -> Arc<Self> {
        Arc::new(Self { table: has_keys.then(RwLock::default) })
    }

    /// Reads the keys at `path` now, which must be valid, and again in the background.
    pub fn follow_file(self: &Arc<Self>, path: PathBuf, host: Host) -> Result<(), String> {
        let table = KeyTable::read(&path);
        table.error.clone().map_or(Ok(()), Err)?;
        self.replace_table(table);
        let access = self.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(RELOAD_INTERVAL).await;
                let path = path.clone();
                access.replace_table(host.run_blocking(move || KeyTable::read(&path)).await);
            }
        });
        Ok(())
    }

    fn replace_table(&self, next: KeyTable) {
        let mut table = self.table.as_ref().expect("the settings have an api_keys_file").write();
        if next.error.is_some() && next.error != table.error {
            tracing::warn!(error = next.error, "refusing the API keys that cannot be read");
        }
        if next.scopes != table.scopes {
            tracing::info!(key_count = next.scopes.len(), "loaded the API keys");
        }
        *table = next;
    }

    pub fn has_reload_error(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.read().error.is_some())
    }

    #[inline]
    pub fn read_credential(&self, headers: &HeaderMap) -> Credential {
        let value = self.table.as_ref().and_then(|_| headers.get(AUTHORIZATION)?.to_str().ok());
        Credential(value.and_then(ApiKey::from_authorization).map(|key| key.compute_hash()))
    }

    /// A stream calls it for each message, so that it ends once its key is revoked.
    #[inline]
    pub fn authorize_request<R: AccessRule>(
        &self,
        credential: Credential,
        request: &R,
    ) -> Result<Scope, ApiError> {
        let Some(table) = &self.table else { return Ok(Scope(None)) };
        let scope = credential.0.and_then(|hash| table.read().scopes.get(&hash).cloned());
        let result = match scope {
            Some(scope) if *scope == KeyScope::AllChains || request.is_allowed(&scope) => {
                Ok(Scope(Some(scope)))
            }
            Some(scope) => Err(report_denial(&scope)),
            None if R::IS_PUBLIC => Ok(Scope(Some(Arc::new(KeyScope::Chains([].into()))))),
            None => {
                let message =
                    "this server needs an API key that it lists, as `Authorization: Bearer KEY`";
                Err(ApiError::new(ErrorCode::Unauthenticated, message))
            }
        };
        // An earlier attempt may have executed the operation.
        result.map_err(|error| ApiError { is_undecided: R::IS_SUBMISSION, ..error })
    }
}
