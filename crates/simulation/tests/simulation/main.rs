//! Tests of the whole system in the simulation. They share one binary, which links once.

mod abandonment;
mod checks;
mod compaction;
mod final_errors;
mod floods;
mod full_disks;
mod id_collisions;
mod lost_history;
mod move_faults;
mod object_store;
mod operator;
mod partitions;
mod pipeline;
mod placement;
mod refusals;
mod restores;
mod rotation;
mod seeds;
mod sick_leaders;
mod silent_nodes;
mod slow_nodes;
mod stale_reads;
mod submissions;
mod support;
mod time;
mod transfer_latency;
