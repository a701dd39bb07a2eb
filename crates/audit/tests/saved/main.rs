//! Saved audits and their reconciliation, on a network in memory.

mod continuation;
mod network;
mod reconciliation;
mod retired_keys;
