//! [`CallBudget`]: bounds the memory of the calls in flight, for each client and in all.
//!
//! A call is charged before it waits for anything. The transport stops reading all of a gateway's
//! calls once its own budget is full, so this one is smaller, and refuses instead.

use buttonwood_messages::chain::{ChainService, ClientId};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_transport::Service;
use foldhash::HashMap;
use parking_lot::Mutex;

/// A request takes about this many times its encoding, once it is decoded, verified and has receipts.
const MEMORY_PER_REQUEST_BYTE: usize = 4;
const TOTAL_BYTES: usize = ChainService::MAX_IN_FLIGHT_BYTES / 5 * 4 * MEMORY_PER_REQUEST_BYTE;
/// A call's future, its job and its reply.
const CALL_OVERHEAD_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct CallBudget(Mutex<Usage>);

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    /// Holds only nonzero counts.
    client_bytes: HashMap<ClientId, usize>,
}

/// Counts its bytes until it is dropped.
pub struct CallCharge<'a> {
    budget: &'a CallBudget,
    client: ClientId,
    bytes: usize,
}

impl CallBudget {
    /// A client may hold at most as much as is still free, so `n` floods leave `1 / (n + 1)` free.
    pub fn charge_call(
        &self,
        client: ClientId,
        request_bytes: usize,
    ) -> Result<CallCharge<'_>, ApiError> {
        let (mut usage, bytes) =
            (self.0.lock(), MEMORY_PER_REQUEST_BYTE * request_bytes + CALL_OVERHEAD_BYTES);
        let client_bytes = usage.client_bytes.get(&client).unwrap_or(&0) + bytes;
        if client_bytes > TOTAL_BYTES - usage.total_bytes {
            let message = "this client has too many bytes of calls waiting at the chain";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        usage.client_bytes.insert(client, client_bytes);
        usage.total_bytes += bytes;
        Ok(CallCharge { budget: self, client, bytes })
    }
}

impl Drop for CallCharge<'_> {
    fn drop(&mut self) {
        let mut usage = self.budget.0.lock();
        usage.total_bytes -= self.bytes;
        let client_bytes = usage.client_bytes.get_mut(&self.client).expect("it was charged");
        *client_bytes -= self.bytes;
        if *client_bytes == 0 {
            usage.client_bytes.remove(&self.client);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_flooding_client_takes_half_of_what_is_free_and_returns_it() {
        let budget = CallBudget::default();
        let fill_budget = |client| {
            let charge = || {
                budget.charge_call(
                    ClientId(client),
                    (1 << 20) - CALL_OVERHEAD_BYTES / MEMORY_PER_REQUEST_BYTE,
                )
            };
            Vec::from_iter(std::iter::from_fn(|| charge().ok()))
        };
        assert_eq!([1, 2, 3].map(fill_budget).map(|charges| charges.len()), [64, 32, 16]);
        assert!(budget.0.lock().client_bytes.is_empty());
    }
}
