# H233: a lost urgent notice was not repeated

**Found by** a model that measured a zone's loss on a cluster: a transfer took 17 s if its source's first two relayers were both cut off.

**Cause.** The urgent notice after the first relayer's silence went to the second, and had no receipt. A relayer's silence made only its own bundles suspect.

**Fix.** An empty push goes with each urgent notice. Silence, or a closed connection, repeats the notice through the next relayer.

**Cost.** One more small request and its receipt for each batch of urgent notices.

**Test.** `source_leaves_two_paused_relayers_without_the_help_of_a_gateway`. The cluster's run was not repeated.
