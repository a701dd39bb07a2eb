//! Delivery from sources through relayers to destinations, in the deterministic simulation.

mod backlogs;
mod cluster;
mod failures;
mod floods;
mod healthy;
mod held_exits;
mod isolation;
mod lying_nodes;
mod mock_chain;
mod mock_router;
mod random_faults;
mod returns;
