# The nullifier set: gaps or claimed positions

**Problem.** A destination must prove that it has not credited a position before. The proof should not
grow with history: after 10 million claims, witness bytes a claim should be within 10% of those after
100,000.

**Options.** All three use the product's Merkle map.

- **Gap map:** one leaf for each run of unspent positions, found by a search for the successor.
- **Open gap first** (the product): the same leaves, but a claim reads the source's open-ended gap by its
  key, and searches only if its position is below that gap. The experiment now calls this design `GapMap`,
  and the first one `SuccessorSearch`.
- **Sparse trie:** a path-compressed trie with one leaf for each claimed `(source, position)`.

Command: `cargo run --release --bin nullifier-set` in `experiments/protocol`. Claims arrive in order, from
299 uniform sources that each send one exit in 300 here. After the history, the designs alternate for
5 runs of 10 epochs of 500 claims. State is every node's hash and encoding. The last three columns are
for one claim and cover **only the nullifier set**: median and range, thread CPU time on a loaded 32-core
AMD EPYC VM, with all nodes in memory. A replica updates the map and encodes the pruned copy; a checker
decodes that and computes both roots.

| Claims | Unclaimed | Design | State | Witness B | Replica ns | Checker ns |
|---|---|---|---|---|---|---|
| 100,000 | 0% | Gap map | 53 KB | 29.4 (29.2 to 29.5) | 292 (273 to 368) | 348 (342 to 353) |
| 100,000 | 0% | Open gap first | 53 KB | 29.4 (29.2 to 29.5) | 259 (243 to 269) | 327 (315 to 332) |
| 100,000 | 0% | Sparse trie | 17.8 MB | 151.1 (139.2 to 152.2) | 1938 (1655 to 2187) | 1593 (1557 to 1663) |
| 10M | 0% | Gap map | 53 KB | 29.4 (29.2 to 29.4) | 374 (370 to 447) | 444 (434 to 453) |
| 10M | 0% | Open gap first | 53 KB | 29.4 (29.2 to 29.4) | 350 (318 to 369) | 415 (406 to 428) |
| 10M | 0% | Sparse trie | 1,780 MB | 207.2 (206.0 to 208.8) | 4201 (4040 to 5273) | 2458 (2435 to 2627) |
| 100,000 | 25% | Gap map | 4.5 MB | 125.9 (118.7 to 133.4) | 1306 (1183 to 1658) | 1210 (1135 to 1251) |
| 100,000 | 25% | Open gap first | 4.5 MB | 86.3 (84.1 to 92.6) | 1006 (948 to 1432) | 947 (898 to 1037) |
| 100,000 | 25% | Sparse trie | 17.8 MB | 125.0 (118.5 to 132.3) | 2063 (1484 to 2267) | 1590 (1389 to 1727) |
| 10M | 25% | Gap map | 445 MB | 217.6 (214.6 to 219.8) | 1945 (1743 to 2027) | 1574 (1510 to 1620) |
| 10M | 25% | Open gap first | 445 MB | 131.2 (128.5 to 133.9) | 1362 (1298 to 1445) | 1146 (1118 to 1187) |
| 10M | 25% | Sparse trie | 1,780 MB | 216.9 (215.0 to 219.7) | 2543 (2375 to 2784) | 2040 (1932 to 2174) |

**Choice: the gap map.** In order, its state and witness do not grow at all, and at 10 million claims its
part of the witness is 7 times smaller than the trie's. With 25% unclaimed the witnesses are equal, and
the state is 4 times smaller. Its price is `range_start` (8 B a claim) and the source's exit cursor map.

**With 25% unclaimed, the search missed the 10% target.** The set's part grows by 92 B a claim. The rest of a
claim is about 290 to 375 B (derived from [witness-speed.md](witness-speed.md), by the number of
checkpoints), so a whole claim grows by 18 to 22%. The successor search must show that no closed gap ends
after the position, so it walks the right edge of the source's closed gaps on every claim, and that edge
grows with the logarithm of their number.

Reading the open gap first walks that edge only to insert a gap. It saves 40 to 86 B a claim and halves
the growth, to 10 to 12% of a whole claim. It changes no root, only which nodes a witness must hold, so it
was adopted in the specification and both checkers. It is safe because every closed gap ends below the
open gap's start: a position at or above that start has the open gap as its successor. An update still
visits at most three paths (the open gap's, and those of the gaps before and after the position).

**On real processes** (`claim-history`, 296 sources, 2,500 transfers/s to each destination, one run) a whole
claim takes 420 B after 100,000 claims and 423 B after 10 million, with 25% unclaimed. That is much less
growth than the model's 45 B. The two differ in their positions: the prefill's exits are consecutive and
every fourth is unclaimed, whereas the model's are sparse and random. The reason for the difference was not
isolated, so take the model's 11% as the worse case.

Not built: a shorter encoding of `split` (17 B of each level's 50), which would cut the growth by about a quarter.
