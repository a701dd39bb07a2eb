# `signAction` signed what a reused object held later

An independent tester, a model, changed one action object between three concurrent `signAction` calls. The recipients got
0, 0 and 900 instead of 10, 20 and 300.

**Cause.** The TypeScript SDK copied the action only after its awaits.

**Fix.** It copies the action and the options first. Other calls had the same mistake: `submit` read the operation's chain and
verified the receipt against the caller's object, `submitBatch` encoded an operation only when it entered its window, and
`getBalances`, the listings and the subscriptions read their arguments on each attempt or at the first `next`. Rust's ownership
rules exclude it.

`submit` decodes its own bytes instead of calling `structuredClone`, which refuses the proxy objects that it accepted before.

**Cost.** One more copy for each signing, and one decoding for each submission. Neither was measured.

**Why the other checks missed it.** The simulation, the model check and the benchmark's checks do not use this SDK.

**Test.** "a call uses what its arguments held when it was made", in `sdk/typescript/test/client.test.ts`.

## After a retest

Another independent tester, a model, found that the first fix paid twice. It copied the options with a spread, which drops a class's getters, so a given
`transferId` was replaced by a generated one. Every copy now reads its fields by name. The test is "arguments may inherit their fields, as from a class's getters".
