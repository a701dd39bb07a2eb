//! Sets checkpoint time, where the aggregator's clocks alone may not.

use buttonwood_messages::aggregator::SetTime;

use crate::{DeploymentError, RegistryAdmin};

impl RegistryAdmin {
    /// Tells the aggregator that it is now about `time_ms`. Returns the new checkpoint time.
    pub async fn set_time(&self, time_ms: u64) -> Result<u64, DeploymentError> {
        self.call_aggregator("the new time", SetTime { time_ms }).await
    }
}
