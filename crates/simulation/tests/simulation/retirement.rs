//! Random runs that retire a chain.

use buttonwood_simulation::{Configuration, run_seed};

#[test]
fn seeds_with_a_retirement_keep_every_invariant() {
    let reports = Vec::from_iter((200..208).map(|seed| {
        println!("seed {seed}");
        run_seed(
            Configuration { has_returns: seed % 2 == 0, ..Configuration::draw(seed) }
                .with_retirement(),
        )
    }));
    assert!(reports.iter().all(|report| report.counters.get_count("run: refunds") > 0));
    for name in ["a retirement", "a backup among refunds", "a rotation among refunds"] {
        let name = format!("fault: recovery with {name}");
        assert!(reports.iter().any(|report| report.counters.get_count(&name) > 0), "no {name}");
    }
}
