//! A group of three replicas, under the simulation and on real sockets and files.

mod batching;
mod cluster;
mod format_versions;
mod histories;
mod history;
mod leader_placement;
mod leadership;
mod loopback;
mod object_store;
mod random_faults;
mod repairs;
mod restart_gate;
mod slow_disks;
mod slow_hosts;
mod slow_links;
mod storage_faults;
