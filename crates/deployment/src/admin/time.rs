//! Sets checkpoint time, where the aggregator's clocks alone may not.

use buttonwood_messages::aggregator::{AggregatorError, SetTime};
use buttonwood_node::{AggregatorCallError, AggregatorClient};

use crate::error::refuse_change;
use crate::retry::retry_until;
use crate::{DeploymentError, RegistryAdmin};

impl RegistryAdmin {
    /// Tells the aggregator that it is now about `time_ms`. Returns the new checkpoint time.
    pub async fn set_time(&self, time_ms: u64) -> Result<u64, DeploymentError> {
        let aggregator = &AggregatorClient::new(&self.endpoint);
        let outcome = retry_until(self.compute_deadline(), "the new time", || async move {
            match aggregator.call(SetTime { time_ms }).await {
                Err(AggregatorCallError::Refused(AggregatorError::InvalidRequest(cause))) => {
                    Ok(Err(cause))
                }
                result => result.map(Ok).map_err(|error| error.to_string()),
            }
        });
        outcome.await?.map_err(refuse_change)
    }
}
