# A20: the explorer invites a second payment

An independent tester, a model, found seven cases in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A settled transfer to a closed chain was under "Unclaimed transfers" | The listing has every transfer to a chain that is not asked | A section of unknown outcome, also for a destination that runs other software |
| A paused source's committed payment was missing from the history | A history has only certified epochs | The history says so, and the wallet's page shows its chain's problems |
| One stopped destination hid every output's status | One failed read fails `GetTransferStatus` | `allow_partial` marks only the unanswered outputs |
| A closed chain "did not answer" or was "paused", and the advice not to pay again vanished | `NOT_FOUND` was taken for silence, and only a complete search had the advice | "Closed" in searches and the overview, and the advice in every empty search |
| A closed source's transfers left searches | The gateway never asked a closed chain | It asks for 2 s |
| A payout's markers looked like duplicate payments | They were shown as any local transfer | The kind "to itself", with a note |
| A malformed link showed a parser's text | Links were not checked | The id, height and chain are checked first |

Asking a closed chain was not enough for `FindWallet`. It read the balances first, which fails for good once a paused chain has an
uncertified epoch. It now reports the incoming chains and the history regardless.

Rejected: one `IsClaimed` call for each output. Calls to a dead chain would hold the browser's few connections for 16 s each.
Partial answers by default would break the promise that a stage never moves back.

Cost: a search waits up to 2 s for a closed chain that is gone. The API has one more field and enum value.

Tests: `crates/gateway/explorer/test/outcomes.test.ts` has one for each row, and one for a search without the aggregator. All eight fail on 71e131e.
