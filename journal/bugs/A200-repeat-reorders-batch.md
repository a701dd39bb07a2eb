# A200: a batch's operations ran out of order

**Found by** two independent testers, both models.

| Script in `system-tests/api` | How it showed | Cause |
|---|---|---|
| `repeat_reorders_wallet_states.py` | Behind a repeat, a wallet's withdrawal ran before the block that preceded it | An operation overtook a deferred one unless it touched that one's sender. That ignored recipients, wallet states and chain-wide rules. |
| `undecided_wallet_rule_is_overtaken.py` | A payment was decided before a `require_open_wallets` that had a retriable error | The rule counted as affecting only its sender |

Reading found two more. A sweep did not count as affecting the wallets that it debits, which a tester then showed as A222 with `undecided_sweep_is_overtaken.py`. And an expired signing got its final error although an earlier, undecided signing of its id could still execute.

**Fix.** Once an operation waits for the look-up of its id, every later one of the call waits too, and they run together in order. After a retriable error, a later operation is decided only if it shares no wallet with an undecided one.
`require_open_wallets` shares all of them.

Failing every operation after a retriable error would be simpler. But a gateway merges one client's requests, so one withdrawal that waits for an outflow limit would stop that client's other wallets.

**Cost.** The new operations behind a flushed repeat or a false candidate have their signatures verified twice. If the object store is down, they run once that look-up has failed. The call's reply waited for it before too.

**Tests.** `final_results_of_a_call_equal_those_of_executing_its_operations_in_order` in the simulation compares random calls with a sequential ledger.
`operation_overtakes_an_undecided_one_only_if_both_orders_give_the_same_results_and_state` checks every pair of actions on four wallets.
