//! [`S3Store`]: the [`ObjectStore`] on an S3-compatible server.
//!
//! It uses only the credential that it is given: no environment variable, profile or instance metadata.

mod credentials;
mod http_client;
mod settings;

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use buttonwood_runtime::{BoxFuture, ObjectStore};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::path::Path;
use object_store::{ObjectStore as _, ObjectStoreExt, PutMode, RetryConfig};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use self::credentials::Credentials;
use self::http_client::HyperClient;
pub use self::settings::{S3Credential, S3Location};

/// Covers a pooled connection that the server has closed. Callers retry anything longer.
const MAX_RETRIES: usize = 2;
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// A server's error page may be long.
const MAX_ERROR_CHARACTERS: usize = 600;
const RANGE_REFUSAL: &str = "status code: 416 ";

/// One thread, from the first request on, so that TLS and request signing never run on Raft's.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).thread_name("object-store").enable_all().build()
});

pub struct S3Store(Arc<Connection>);

struct Connection {
    location: S3Location,
    credentials: Arc<Credentials>,
    client: OnceCell<AmazonS3>,
}

impl S3Store {
    /// Does no IO. Both arguments have passed their `validate`.
    pub fn new(location: S3Location, credential: S3Credential) -> Self {
        Self::with_renewal(location, credential, || None)
    }

    /// [`Self::new`] for a credential that may change. Before each request, on the store's own thread,
    /// `read_current` returns the valid one, or `None` to keep the last.
    pub fn with_renewal(
        location: S3Location,
        credential: S3Credential,
        read_current: impl Fn() -> Option<S3Credential> + Send + Sync + 'static,
    ) -> Self {
        let (latest, read_current) = (credential.into(), Box::new(read_current));
        let credentials = Arc::new(Credentials { latest, read_current });
        Self(Arc::new(Connection { location, credentials, client: OnceCell::new() }))
    }

    fn run_request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        name: &str,
        request: impl FnOnce(AmazonS3, Path) -> F + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let connection = self.0.clone();
        let path = Path::from(format!("{}/{name}", connection.location.prefix));
        let send_request = async move {
            let client = connection.client.get_or_try_init(async || connection.build_client());
            request(client.await?.clone(), path).await.map_err(convert_error)
        };
        Box::pin(async move {
            let runtime = RUNTIME.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
            AbortOnDropHandle::new(runtime.spawn(send_request)).await?
        })
    }
}

impl Connection {
    fn build_client(&self) -> io::Result<AmazonS3> {
        let S3Location { endpoint, region, bucket, .. } = &self.location;
        let retry = RetryConfig {
            max_retries: MAX_RETRIES,
            retry_timeout: RETRY_TIMEOUT,
            ..RetryConfig::default()
        };
        let uses_tls = !endpoint.to_ascii_lowercase().starts_with("http:");
        AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_region(region)
            .with_bucket_name(bucket)
            .with_credentials(self.credentials.clone())
            // A bucket with Object Lock refuses an upload without a checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_http_connector(HyperClient::new(uses_tls)?)
            .with_retry(retry)
            // A bulk deletion names only the bucket, which a credential for one prefix may not write.
            .with_disable_bulk_delete(true)
            .build()
            .map_err(convert_error)
    }
}

fn convert_error(error: object_store::Error) -> io::Error {
    let kind = match error {
        object_store::Error::NotFound { .. } => ErrorKind::NotFound,
        _ => ErrorKind::Other,
    };
    let mut message = String::from_iter(error.to_string().chars().take(MAX_ERROR_CHARACTERS));
    // `hyper` leaves the operating system's error out of its own message.
    let causes = std::iter::successors(error.source(), |cause| (*cause).source());
    if let Some(cause) = causes.filter_map(|cause| cause.downcast_ref::<io::Error>()).last() {
        message += &format!(": {cause}");
    }
    io::Error::new(kind, message)
}

impl ObjectStore for S3Store {
    fn create_object(&self, name: &str, contents: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.run_request(name, async move |client, path| {
            match client.put_opts(&path, contents.into(), PutMode::Create.into()).await {
                Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        })
    }

    fn list_objects(
        &self,
        directory: &str,
    ) -> BoxFuture<'static, io::Result<BTreeMap<String, u64>>> {
        let directory = directory.to_owned();
        self.run_request(&directory.clone(), async move |client, path| {
            let objects = client.list(Some(&path)).try_collect::<Vec<_>>().await?;
            Ok(BTreeMap::from_iter(objects.iter().filter_map(|object| {
                let name = object.location.as_ref().strip_prefix(path.as_ref())?;
                Some((format!("{directory}{name}").trim_start_matches('/').to_owned(), object.size))
            })))
        })
    }

    fn delete_object(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.run_request(name, async move |client, path| match client.delete(&path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => result,
        })
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let length = range.end - range.start;
        let read = self.run_request(name, async move |client, path| {
            let result = client.get_range(&path, range.clone()).await;
            // The client has no error of its own for a range that starts after the object's end.
            // Some stores ignore the range of an empty object instead of refusing it.
            let is_truncated = match &result {
                Err(error @ object_store::Error::Generic { .. }) => {
                    error.to_string().contains(RANGE_REFUSAL)
                        || client.head(&path).await.is_ok_and(|object| object.size < range.end)
                }
                _ => false,
            };
            if is_truncated { Ok(Bytes::new()) } else { result }
        });
        Box::pin(async move {
            let bytes = read.await?;
            if bytes.len() as u64 == length {
                Ok(bytes)
            } else {
                Err(ErrorKind::UnexpectedEof.into())
            }
        })
    }
}
