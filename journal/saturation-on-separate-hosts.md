# What saturates on separate hosts

**Questions for separate machines.** One machine saturates as a whole before any single process does, so it cannot answer these.

1. At 1,000 chains and 150,000 transfers/s, which process or thread makes the busiest destination fall behind (H126)?
2. At 4,000 chains and 200,000 transfers/s, which processes saturate, and on what?
