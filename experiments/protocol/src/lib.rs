//! What the protocol experiments share: realistic epochs and CPU timing.

pub mod timing;
pub mod workload;
