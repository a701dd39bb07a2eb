//! Members that break the protocol on purpose, with their real keys, inside a local test cluster.
//! Only `buttonwood-bench` and tests use this crate; the `buttonwood` binary never does.
//!
//! - A [`Liar`] runs beside a chain's honest replicas, and checks that the hub refuses each [`Lie`].
//! - A [`RogueChain`] replaces a chain's replicas, and then spams or withholds its exits.
//! - A [`LyingRelayer`] replaces a relayer, and skips, repeats or alters exits.
//!
//! The last two are processes that run [`run_rogue_node`].

mod error;
mod forgery;
mod hub;
mod lies;
mod node;
mod relayer;
mod replay;
mod takeover;

pub use error::RogueError;
pub use forgery::{Forgery, forge_claim};
pub use hub::create_client_context;
pub use lies::{Liar, Lie};
pub use node::run_rogue_node;
pub use relayer::{Distortion, LyingRelayer};
pub use takeover::{AnswerMode, RogueChain, SpamPlan, SpamStatus};

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("the blocking work does not panic")
}
