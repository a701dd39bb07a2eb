//! The public API's metrics.

use buttonwood_metrics::{Monitored, Scrape};
use futures::future::BoxFuture;

use crate::gateway::Gateway;

impl Monitored for Gateway {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()> {
        Box::pin(async {
            let item_count = self.admission.get_item_count() as f64;
            scrape.add_gauge("buttonwood_api_items_in_flight", "Admitted items", item_count);
        })
    }
}
