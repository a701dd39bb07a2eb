# A19: a repeated `SetClaimPolicy` got a final error

**Found by** an independent tester, a model. An update that had taken effect got `INVALID_ARGUMENT` when it was repeated after a later one.

**Cause.** A chain stored only its current policy, so it could not tell a repeat from the loser of two concurrent changes.

**Fix.** It stores the hash of each replaced policy by version. A repeat gets its first answer, and changes nothing.

**Cost.** One row of 41 bytes for each change. A version that release 0.2.0 has replaced has no row, and still gets the error.

**Test.** `policy_needs_the_authority_survives_restarts_and_releases_held_exits` expected that error. It now expects it only for other contents under a used version.
