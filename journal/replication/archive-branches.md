# Branches of the log archive

**Problem.** A rehearsal of a recovery has every credential of the network, and the same store ([L206](../bugs/L206-rehearsal-overwrites-archive.md)). Its archiver sees what the archiver of a real recovery sees:
a catalog of an earlier history that nobody has written to for a while. No timeout tells a dead site from an archiver that is down for 15 s. So it must be safe to be wrong, and no archiver may change what another history has written.

| Option | Verdict |
|---|---|
| Document a prefix of its own for rehearsals | The default stays unsafe |
| Adopt no catalog of another history | A real recovery would have no archive |
| Shared numbers, with a history in each catalog, and a reader that goes back | The two archivers still race for each number, and each one's expiry deletes the other's objects |
| An empty archive for each history | A chain that has not returned would lose its only copy, and a disaster just after `accept-loss` would find no base |
| **A prefix for each history, which inherits the earlier numbers read-only** | Chosen. It is a mapping of names below the catalog, the expiry and the reader, and an existing archive is the root as it stands. |

A marker's name holds the branch's first number, its history, its parent and the aggregator's key, so one listing gives the tree. The archiver writes a lost marker again with each expiry.

**Which history runs.** The archiver asks the aggregator's replicas before it writes. A history counts as irrevocable when its first checkpoint is *appended*, but the new key is in the state only once that is *applied*.
A marker with the old key would make the true deployment read the rehearsal, so the stream now starts only after that entry is applied.

**Which branch a recovery reads.** The newest one whose key is in the deployment's registry. Key files do not count: an operator may add the next key before copying `deployment` for a rehearsal.
A copy of `deployment` from before a real recovery would then silently get the old history. The two cases differ in one fact: beside a rehearsal the parent goes on. If it has not, the command fails and names the marker.

**Left open.** An earlier branch never expires, because its child cannot know that it is dead. Two archivers of the *same* history, as on a replaced host that returns, still share a branch, as before.
