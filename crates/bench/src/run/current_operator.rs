//! [`CurrentOperator`]: follows the operator's directory while `deploy` and `operator` commands move
//! replicas and rotate the operator's credential.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::{Deployment, DeploymentError, Operator};
use buttonwood_protocol::NodeId;
use buttonwood_transport::Endpoint;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::load::{Load, RecordingClient};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub struct CurrentOperator {
    /// The deployment as it was last read, and an operator with its credential.
    state: Mutex<(Deployment, Operator)>,
}

impl CurrentOperator {
    pub fn new(deployment: &Deployment) -> Result<Self, DeploymentError> {
        Ok(Self { state: Mutex::new((deployment.clone(), Operator::new(deployment)?)) })
    }

    /// Call it again for each retry: after a rotation, nodes refuse the earlier endpoint.
    pub fn get_endpoint(&self) -> Endpoint {
        self.state.lock().1.get_endpoint().clone()
    }

    fn reload_deployment(&self, client: &RecordingClient) -> Result<(), DeploymentError> {
        let previous = self.state.lock().0.clone();
        let current = Deployment::open(previous.get_root())?;
        let mut changed_records = current.list_records();
        changed_records.retain(|signed| {
            !previous.get_record(signed.record.node).is_ok_and(|known| known == *signed)
        });
        // A rotation writes the credential before its record.
        if changed_records.iter().any(|signed| signed.record.node == NodeId::Operator) {
            self.state.lock().1 = Operator::new(&current)?;
        }
        let endpoint = self.get_endpoint();
        for signed in changed_records {
            let node = signed.record.node;
            endpoint.get_directory().insert_record(signed);
            if let Some(url) = node.get_chain().and_then(|_| current.get_public_url(node)) {
                client.set_replica_url(node, url);
            }
        }
        self.state.lock().0 = current;
        Ok(())
    }

    /// Never returns. Also sends the direct reads of `load` to the replicas' new addresses.
    pub async fn follow_deployment(self: Arc<Self>, load: Arc<Load>) {
        loop {
            sleep(RELOAD_INTERVAL).await;
            // After `block_in_place`, this task could poll its timer in a runtime that has shut down.
            let (operator, load) = (self.clone(), load.clone());
            let reload = spawn_blocking(move || operator.reload_deployment(load.get_client()));
            if let Ok(Err(error)) = reload.await {
                eprintln!("warning: cannot read the deployment again: {error}");
            }
        }
    }
}
