# S6: cancelled and copied hub calls

Independent testers, which were models, found both.

## Cancelled calls

At the fixed cadence, a member that closed each `SubmitHeaders` connection after 10 ms stopped other chains' transfers at that gateway.
A cancellation freed the chain's permit, while the aggregator kept the request, until those filled the gateway's connection. Each
forwarded request, to the aggregator or a checker, now runs in a task that holds the permit.

By calculation, eight members with four calls of 128 kB each can still fill that connection's 4 MiB together.

Test: `hub_calls::cancelled_call_counts_towards_its_chains_limit_until_the_hub_answers`.

## Copied calls

Copies of 600 calls to one gateway, sent to another, made 11 to 13 of the chain's own 20 calls there fail. Calls whose nonce is more
than 1 s below the chain's highest now get only half of its allowance, and all 20 are answered.

A second gateway still answers each copy at most once: 198 of the 600. Until the chain's first own call there, copies count as current.

| Rejected | Why |
|---|---|
| Refusing a nonce far behind checkpoint time | The copies are only seconds old, and the protocol lets a chain use any ascending number |
| Signing the gateway's identity | It breaks every existing member's software, and gateways behind one address |

Test: `copies_from_another_gateway_leave_half_of_the_allowance`.

Later, old calls got a separate allowance of 50 a second and 1 at once, so they take nothing from current calls. The test is now
`copies_from_another_gateway_leave_the_whole_allowance`. A chain can thus have 5 calls at the hub. Copies are still answered, so the script still fails.

A nonce table at the aggregator's leader, which all gateways share, was considered and not built. A gateway would have to charge a copy before it could ask, so the allowance would gain nothing,
and the table would be lost at each change of leader.
