//! A relayer's metrics, read from its router.

use buttonwood_metrics::Scrape;

use super::Router;

impl Router {
    pub fn collect_metrics(&self, scrape: &mut Scrape) {
        let build_name = |name| format!("buttonwood_relayer_{name}");
        let sessions = self.sessions.values();
        let queued_bytes = sessions.clone().map(|session| session.queue.get_total_cost()).sum();
        let paused_count = sessions.map(|session| session.paused_sources.len() as u64).sum();
        for (name, help, value) in [
            ("sessions", "Open sessions of destinations", self.sessions.len() as u64),
            ("queued_bytes", "Bundles that wait for their destinations", queued_bytes),
            ("paused_routes", "Routes paused by a full queue", paused_count),
        ] {
            scrape.add_gauge(&build_name(name), help, value as f64);
        }
        for (name, help, total) in [
            ("delivered_bundles", "Bundles sent to destinations", self.delivered_bundle_count),
            ("delivered_bytes", "Their size", self.delivered_bytes),
        ] {
            scrape.add_total(&build_name(name), help, total as f64);
        }
    }
}
