//! Reads the chain's token authority and the levels of its outflow limits.

use buttonwood_messages::ApiError;
use buttonwood_messages::chain_rules::{ChainRulesStatus, OutflowStatus};
use buttonwood_protocol::{EpochHeader, RegistryVersion};

use super::Call;
use crate::state::tables::ViewedNodes;
use crate::state::{ChainMachine, report_read_failure};

impl Call<'_> {
    /// Waits for no certificate, so it also answers on a paused chain.
    pub(super) async fn get_chain_rules(&self) -> Result<ChainRulesStatus, ApiError> {
        self.confirm_leadership().await?;
        let chain = &self.sequencer.chain;
        let registry = chain.context.registry.clone();
        let rules = registry.get().build_chain_rules(chain.id, RegistryVersion(u32::MAX));
        let copy_state = move |machine: &mut ChainMachine| {
            // It is read after the header, whose version it therefore has.
            let (header, registry) = (machine.get_header().clone(), registry.get());
            (machine.copy_balance_tree(), header, machine.get_token_authority(), registry)
        };
        let lookup_count = 1 + 2 * rules.outflow_limits.len();
        let status = self.epochs.read_map(self.client, lookup_count, copy_state, |state, view| {
            let (mut tree, header, token_authority, registry) = state;
            let EpochHeader { chain, height, registry_version, timestamp_ms, .. } = header;
            let limits = registry.build_chain_rules(chain, registry_version).outflow_limits;
            let mut outflow_limits = Vec::new();
            for (token, limit) in limits {
                let level = tree.get_outflow_level(token, &ViewedNodes(view));
                let available =
                    limit.compute_available(level.map_err(report_read_failure)?, timestamp_ms);
                outflow_limits.push(OutflowStatus { token, limit, available });
            }
            Ok(ChainRulesStatus { height, registry_version, token_authority, outflow_limits })
        });
        status.await
    }
}
