# F1: The documented upgrade destroyed every ledger's store, where machines shared copies of one folder

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** After `init --bundles` and `cp -r HOST/. DATA` on each machine, 0 of 12 verdicts were left, and an added tenant
was gone. `--new-authority` did the same.

**Cause.** `init` made each founder's RocksDB store in the set-up folder, and moved it into the first bundle. A cluster that was
installed by copying that folder never used those stores up, so the upgrade's bundles got them. `cp` then laid an empty store's
`CURRENT` and manifest over the live ones.

**Fix.** No set-up folder or bundle holds a store any more. `init` writes a seed file, with a hash, and a ledger node makes its
store from that only if it has none (`src/setup/founding.h`). Stores that an earlier release left in a set-up folder are never
copied. `init` refuses a `--bundles` folder that still holds one.

We first thought of keeping the stores and guessing better whether the cluster had run. Nothing in the set-up folder shows that,
and a wrong guess costs everything.

**Test.** `SetupTest.NoBundleLandsOnALiveStore`. The tester's script passes, from 7102f34 and with a new authority.
[upgrades.md](../upgrades.md) has the upgrade steps, run for each way of installing.

**Cost.** A new file, `state/NODE/seed`. A founder's first start takes some milliseconds more. A first bundle of an earlier
release is still dangerous, and the upgrade steps say not to reuse one.
