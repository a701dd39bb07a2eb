# Exports and the deposit feed made no progress over a slow link

Two independent testers, models, saw `export --all-chains` write no epoch at 10 Mbit/s, and the feed stay at height 1 at 2 Mbit/s.

**Cause.** A page had to arrive within one attempt of 21 s, and each retry asked for the same page.

**Fix.** TypeScript extends a download's attempt while its server's downloads receive 64 KiB in each period, up to 30 times. Rust's pings already detect a silent
server, so its attempt at a page of epochs or a genesis simply has 10 times the deadline. The scripts then wrote all 24 exports, and reached the deposit in 44 s.

**Cost.** A server that answers pings but never a page holds a Rust download for 10 minutes. Rust's subscriptions still have `attempt_timeout` for a page.

**Tests.** `a_page_of_epochs_may_take_longer_than_the_attempt_timeout`, and "a download outlasts its timeout while bytes arrive".
