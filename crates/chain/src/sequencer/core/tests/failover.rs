//! A sequencer ends after each step of a transcript, with each possible fate of its proposals.

use super::driver::{BALANCE, Driver};
use super::start_driver;

/// Up to three epochs are in flight. `pay 2` is refused, and would succeed after the claims.
fn list_commands() -> Vec<String> {
    let commands = format!(
        "pay 1 {BALANCE}, pay 2 10, at 30, verify 0, execute, claim 0, deliver 1, close, pay 3 150, \
         close, apply, pay 3 150, claim 1, pay 4 20, commit, close, commit, certify, claim 2, close, \
         commit, certify, commit, commit, certify, certify, certify"
    );
    commands.split(", ").map(str::to_owned).collect()
}

/// Closes a batch, certifies every epoch, and returns the actions.
fn settle_epochs(driver: &mut Driver) -> Vec<String> {
    let mut actions = driver.run_command("close");
    while !driver.log.is_empty() {
        actions.extend(driver.run_command("commit"));
    }
    while driver.count_uncertified() > 0 {
        actions.extend(driver.run_command("certify"));
    }
    actions
}

/// What becomes of the proposals that the successor has not applied when it starts.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Truncated,
    AppliedBeforeSuccessor,
    AppliedAfterSuccessor,
    /// As if the first had never reached the log.
    AppliedWithoutParent,
}

fn replace_sequencer(driver: &mut Driver, fate: Fate) {
    driver.fail_over();
    let old_count = driver.log.len();
    driver.run_command("close");
    match fate {
        Fate::AppliedBeforeSuccessor if old_count > 0 => {
            assert!((0..old_count).all(|_| driver.apply_proposal()));
            assert!(!driver.is_run_current() && !driver.apply_proposal());
            return replace_sequencer(driver, Fate::Truncated);
        }
        Fate::AppliedWithoutParent if old_count > 0 => {
            driver.log.pop_front();
            // The successor's epoch then has the height of the missing parent.
            driver.log.rotate_right(1);
        }
        Fate::AppliedAfterSuccessor => driver.log.rotate_right(1),
        _ => drop(driver.log.drain(..old_count)),
    }
    driver.run_command("commit");
    assert!((0..driver.log.len()).all(|_| !driver.apply_proposal()));
}

#[test]
fn failover_at_every_step_keeps_each_reply_and_executes_each_item_once() {
    use Fate::*;
    let commands = list_commands();
    let is_call = |command: &&String| {
        ["pay", "claim", "deliver"].iter().any(|verb| command.starts_with(verb))
    };
    for step_count in 0..=commands.len() {
        for fate in [Truncated, AppliedBeforeSuccessor, AppliedAfterSuccessor, AppliedWithoutParent]
        {
            let driver = &mut start_driver();
            let mut replies =
                Vec::from_iter(commands[..step_count].iter().flat_map(|it| driver.run_command(it)));
            replace_sequencer(driver, fate);
            for command in commands.iter().filter(is_call) {
                driver.run_command(command);
                replies.extend(settle_epochs(driver));
            }

            let context = format!("{fate:?} after {step_count} steps: {replies:?}");
            replies.retain(|reply| reply.starts_with("pay"));
            replies.sort();
            replies.dedup();
            assert_eq!(
                (replies.len(), &*replies[1]),
                (4, "pay 2: INSUFFICIENT_BALANCE"),
                "{context}"
            );
            let counts =
                driver.headers.iter().map(|header| (header.exit_count, header.claim_count));
            let totals = counts.fold((0, 0), |sum, counts| (sum.0 + counts.0, sum.1 + counts.1));
            assert_eq!((totals, driver.get_balance()), ((3, 3), 130), "{context}");
        }
    }
}
