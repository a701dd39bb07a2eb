//! Supplies the credential of each request, so that a temporary one can be renewed without a restart.

use std::fmt;
use std::sync::Arc;

use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;

use crate::S3Credential;

/// Returns the current credential, or `None` while it is unreadable. It may block briefly.
pub type CredentialReader = Box<dyn Fn() -> Option<S3Credential> + Send + Sync>;

pub struct Credentials {
    pub latest: Mutex<S3Credential>,
    pub read_current: CredentialReader,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Credentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if let Some(current) = (self.read_current)() {
            *self.latest.lock() = current;
        }
        let S3Credential { access_key_id: key_id, secret_access_key: secret_key, session_token } =
            self.latest.lock().clone();
        Ok(Arc::new(AwsCredential { key_id, secret_key, token: session_token }))
    }
}
