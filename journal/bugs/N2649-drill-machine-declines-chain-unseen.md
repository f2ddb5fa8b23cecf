# N2649: Taps that move to a machine which was used in a restore drill decline a chain for good, and nothing says so.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** install.md: to move a tap, change its `host` and start it from a new bundle. backup.md: `status` names the chains that differ from what a tap has.
A backup was restored on other machines, as a drill. The real cluster then gave an interface to another tenant, and moved its taps to the edge machine of the drill.
The new chain got no verdict in the 30 s that were watched. `status` said only that a verifier was late, and `/healthz` of the tagger said `ok`. It showed in 6 of 6 runs. With the data folder emptied it passed in both.

**Cause.** Only read. `claim_state` keeps the cache, since a drill has the name of its cluster. `Changeover::load` takes a later incarnation for an earlier one and keeps its chains, which displace the new one. `add_to` reports no leftovers to a cluster that was never restored.

**What closed it.** A tap keeps no chain from a cache of a later incarnation than its certificate's.

**Test.** `Changeover.N2649_*`. We saw it fail without the fix. The tester's script passes.
