//! The part of `deploy generate` and `deploy status` that says whether the other zones can carry a lost one's load.

use std::collections::BTreeMap;

use buttonwood_deployment::{Deployment, ZoneLoss, ZoneModel};
use serde_json::{Value, json};

use crate::failure::Failure;

fn convert_to_percent(fraction: f64) -> u32 {
    (100.0 * fraction).round() as u32
}

/// With `busy_fractions`, by host name, it also judges the present load.
pub fn describe_zone_losses(
    model: &ZoneModel,
    deployment: &Deployment,
    busy_fractions: Option<&BTreeMap<String, f64>>,
) -> Result<Value, Failure> {
    let describe_loss = |loss: ZoneLoss| {
        let max_busy_fraction = (!loss.stops_settlement).then(|| loss.compute_max_busy_fraction());
        let mut row = json!({
            "lost_zone": loss.zone,
            "stops_settlement": loss.stops_settlement,
            "max_busy_percent": max_busy_fraction.map(convert_to_percent),
        });
        if let Some(busy_fractions) = busy_fractions {
            let (host, busy_fraction) = loss.find_busiest_host(busy_fractions).unzip();
            row["busiest_host"] = json!(host);
            row["its_busy_percent"] = json!(busy_fraction.map(convert_to_percent));
            row["is_load_carried"] = json!(loss.is_load_carried(busy_fractions));
        }
        row
    };
    let losses = model.estimate_losses(deployment, &deployment.read_registry()?);
    Ok(losses.into_iter().map(describe_loss).collect())
}
