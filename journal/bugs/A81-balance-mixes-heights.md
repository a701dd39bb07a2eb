# A81: `balance` printed balances of several heights as one

**Found by** an independent tester, a model (`clients/balance_mixes_heights.py`). With 10,001 addresses and a concurrent transfer, two wallets that held 100 together were printed as 100 each, with exit code 0.

**Cause.** After any `REQUEST_TOO_LARGE`, the command read each wallet in pages, and printed the last page's height.

**Fix.** It refuses more than 10,000 addresses, as it did with `--token`. For a reply of over 200,000 balances it still reads pages, but fails unless all have the same height.

**Cost.** No call reads a past height, so on a running chain the command can rarely print over 200,000 balances. A tester's 225,000 failed in 5 of 5 runs, although the chain was idle. `--token` and `ListBalances` still read them.

**Test.** `balance_refuses_more_addresses_than_one_height_covers`. The check of the pages has no test in the suites. On a devnet with 260,000 balances and concurrent transfers, the command exited 0 before it and 3 with it.
