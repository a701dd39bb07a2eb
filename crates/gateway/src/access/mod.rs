//! API keys: which requests a server answers.
//!
//! A handler gets its client only from `ApiService::authorize_call`, which takes a request with an
//! [`AccessRule`]. So a call without a rule does not compile.

mod key_requirement;
mod rules;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use buttonwood_api::{ApiKey, KeyScope, parse_api_keys};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, Hash};
use buttonwood_runtime::Host;
use buttonwood_transport::Endpoint;
use foldhash::HashMap;
use futures::{Stream, StreamExt, stream};
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use parking_lot::RwLock;

use self::key_requirement::KeyRequirement;
pub(crate) use self::key_requirement::serve_key_requirement;
pub(crate) use self::rules::{AccessRule, check_submission, report_denial};
use crate::gateway::CallResult;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The hash of the API key that a request has presented, if any.
#[derive(Clone, Copy, Default)]
pub(crate) struct Credential(Option<Hash>);

pub(crate) struct AccessControl {
    /// `None` without an `api_keys_file`.
    table: Option<RwLock<KeyTable>>,
    /// Set on a replica's port without that file. With neither, everyone may read everything.
    gateways: OnceLock<Arc<KeyRequirement>>,
}

#[derive(Default)]
struct KeyTable {
    scopes: HashMap<Hash, Arc<KeyScope>>,
    /// The first fault of the file. An invalid line grants nothing, and nor does an unreadable file.
    error: Option<String>,
    is_unreadable: bool,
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

impl Scope {
    pub fn has_all_chains(&self, chain_count: u32) -> bool {
        match &**self {
            KeyScope::AllChains => true,
            KeyScope::Chains(chains) => {
                chains.range(..ChainId(chain_count)).count() == chain_count as usize
            }
        }
    }

    fn includes(&self, other: &Self) -> bool {
        match (&**self, &**other) {
            (KeyScope::AllChains, _) => true,
            (KeyScope::Chains(_), KeyScope::AllChains) => false,
            (KeyScope::Chains(chains), KeyScope::Chains(other)) => {
                std::ptr::eq(chains, other) || chains.is_superset(other)
            }
        }
    }
}

/// What a request was authorized with.
#[derive(Clone)]
pub(crate) struct Grant {
    credential: Credential,
    pub scope: Scope,
    is_public: bool,
    is_submission: bool,
}

impl KeyTable {
    /// The file is often read-only, which `Host`'s file system cannot open, and is never simulated.
    fn read(path: &Path) -> Self {
        let bytes = std::fs::read(path);
        let entries = match &bytes {
            Ok(bytes) => parse_api_keys(&String::from_utf8_lossy(bytes)),
            Err(error) => vec![Err(error.to_string())],
        };
        let error = entries.iter().find_map(|entry| entry.as_ref().err());
        Self {
            is_unreadable: bytes.is_err(),
            error: error.map(|cause| format!("api_keys_file {}: {cause}", path.display())),
            scopes: entries.into_iter().flatten().map(|it| (it.hash, Arc::new(it.scope))).collect(),
        }
    }
}

impl AccessControl {
    /// With `has_keys`, it refuses every request until [`Self::follow_file`].
    pub fn new(has_keys: bool) -> Arc<Self> {
        Arc::new(Self { table: has_keys.then(RwLock::default), gateways: OnceLock::new() })
    }

    /// Makes a server without keys refuse every request unless the gateways have none either.
    pub fn follow_gateways(&self, endpoint: Endpoint) {
        self.gateways.get_or_init(|| KeyRequirement::start(endpoint));
    }

    /// Must precede the authorization of a new request.
    #[inline]
    pub async fn refresh_requirement(&self) {
        if let Some(gateways) = self.gateways.get() {
            // Boxed, because it would otherwise enlarge every request's future on a gateway.
            Box::pin(gateways.refresh_answer()).await;
        }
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
        (table.error, table.is_unreadable) = (next.error, next.is_unreadable);
        // Unchanged scopes keep their addresses, which `Scope::includes` compares first.
        if next.scopes != table.scopes {
            tracing::info!(key_count = next.scopes.len(), "loaded the API keys");
            table.scopes = next.scopes;
        }
    }

    pub fn has_reload_error(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.read().error.is_some())
    }

    pub fn is_file_unreadable(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.read().is_unreadable)
    }

    #[inline]
    pub fn read_credential(&self, headers: &HeaderMap) -> Credential {
        let value = self.table.as_ref().and_then(|_| headers.get(AUTHORIZATION)?.to_str().ok());
        Credential(value.and_then(ApiKey::from_authorization).map(|key| key.compute_hash()))
    }

    #[inline]
    fn find_scope(&self, credential: Credential) -> Result<Scope, ApiError> {
        let Some(table) = &self.table else {
            return match self.gateways.get().map_or(Some(false), |it| it.requires_keys()) {
                Some(false) => Ok(Scope(None)),
                Some(true) => {
                    let message = "the gateways need an API key, and this replica has no \
                        api_keys_file to check one; use a gateway";
                    Err(ApiError::new(ErrorCode::Unauthenticated, message))
                }
                None => {
                    let message = "this replica has no api_keys_file, and no gateway has \
                        confirmed that the network needs no API key";
                    Err(ApiError::new(ErrorCode::Unavailable, message))
                }
            };
        };
        let table = table.read();
        match credential.0.and_then(|hash| table.scopes.get(&hash)) {
            Some(scope) => Ok(Scope(Some(scope.clone()))),
            // The key may be valid, and another server may know it.
            None if table.is_unreadable => Err(ApiError::new(
                ErrorCode::Unavailable,
                "this server cannot read its api_keys_file",
            )),
            None => {
                let message =
                    "this server needs an API key that it lists, as `Authorization: Bearer KEY`";
                Err(ApiError::new(ErrorCode::Unauthenticated, message))
            }
        }
    }

    #[inline]
    pub fn authorize_request<R: AccessRule>(
        &self,
        credential: Credential,
        request: &R,
    ) -> Result<Grant, ApiError> {
        let scope = match self.find_scope(credential) {
            Ok(scope) if *scope == KeyScope::AllChains || request.is_allowed(&scope) => Ok(scope),
            Ok(scope) => Err(report_denial(&scope)),
            Err(_) if R::IS_PUBLIC => Ok(Scope(Some(Arc::new(KeyScope::Chains([].into()))))),
            Err(error) => Err(error),
        };
        // An earlier attempt may have executed the operation.
        let scope = scope.map_err(|error| ApiError { is_undecided: R::IS_SUBMISSION, ..error })?;
        Ok(Grant { credential, scope, is_public: R::IS_PUBLIC, is_submission: R::IS_SUBMISSION })
    }

    /// Fails if the key of `grant` has been revoked, or has lost a chain. Every response passes it.
    #[inline]
    pub fn check_grant(&self, grant: &Grant) -> Result<(), ApiError> {
        match self.find_scope(grant.credential) {
            _ if grant.is_public => Ok(()),
            Ok(scope) if scope.includes(&grant.scope) => Ok(()),
            Ok(_) => {
                let message = "the API key has lost a chain during the call";
                Err(ApiError::new(ErrorCode::Unavailable, message))
            }
            Err(error) => Err(ApiError { is_undecided: grant.is_submission, ..error }),
        }
    }

    /// Ends `responses` with an error once `grant` is no longer valid, also while they are idle.
    pub fn guard_stream<T, S: Stream<Item = CallResult<T>>>(
        self: Arc<Self>,
        grant: Grant,
        responses: S,
    ) -> impl Stream<Item = CallResult<T>> + use<T, S> {
        if self.table.is_none() && self.gateways.get().is_none() {
            return responses.left_stream();
        }
        let state = (self, grant, Box::pin(responses));
        let guarded = stream::try_unfold(state, |(access, grant, mut responses)| async move {
            loop {
                let response = tokio::time::timeout(RELOAD_INTERVAL, responses.next()).await;
                access.refresh_requirement().await;
                access.check_grant(&grant)?;
                if let Ok(response) = response {
                    return Ok(response.transpose()?.map(|it| (it, (access, grant, responses))));
                }
            }
        });
        guarded.right_stream()
    }
}
