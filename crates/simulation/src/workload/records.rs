//! Writers that compete for a record, and payments that depend on it.

use buttonwood_messages::wallet_records::GetRecords;
use buttonwood_protocol::{
    Action, ChainId, Operation, RecordChange, RecordGuard, RecordKey, RecordRunId, WalletRecord,
};

use super::Generator;
use super::writes::MAX_REPEAT_DELAY_MS;
use crate::{Target, get_token};

const WALLET_INDEX: usize = 1;

impl Generator {
    /// Reads the chain's one record and replaces it. Meanwhile it sends payments under the new run
    /// id, which may arrive before the change, or after that of another writer.
    pub(super) async fn pay_under_guard(&self, chain: ChainId) {
        let (client, key) = (&self.client, RecordKey([1; 16]));
        let call = GetRecords { wallet: client.get_wallet(WALLET_INDEX), keys: vec![key] };
        let reader = client.with_retry_target(Target::Leader);
        let Ok(mut records) = reader.retry_call(chain, call).await else { return };
        let run_id = RecordRunId(u128::from(client.draw_below(u64::MAX)).to_le_bytes());
        let record = WalletRecord { run_id, value: vec![7; self.draw_index(20)] };
        let changes = vec![RecordChange { key, expected: records.remove(0), record }];
        let action = Action::SetRecords { held_token: get_token(chain), changes };
        let change = client.sign_action(chain, WALLET_INDEX, u64::MAX, action);

        let pay = async |max_delay_ms| {
            let action = Action::Withdraw { outputs: vec![self.draw_output(chain)] };
            let operation = client.sign_action(chain, WALLET_INDEX, u64::MAX, action).operation;
            let guarded =
                Operation { guard: Some(RecordGuard { key, run_id }.into()), ..operation };
            let signed =
                client.network.wallet_keys[WALLET_INDEX].sign_operation(client.network.id, guarded);
            self.sleep_up_to(max_delay_ms).await;
            self.knowledge.lock().operations.push(signed.clone());
            self.transfer(vec![signed]).await;
        };
        tokio::join!(biased; self.transfer(vec![change]), pay(50), pay(MAX_REPEAT_DELAY_MS));
    }
}
