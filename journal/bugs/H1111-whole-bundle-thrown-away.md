# H1111: A ledger node that once started from a half-copied bundle throws the whole bundle's data away, so the restored cluster never starts.

Status: open
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** backup.md: "The groups serve once all their first replicas have started."
- **What happens.** Two ledger nodes of three start once from bundles that lack `state`. The whole bundles are then copied, and the nodes restarted. The cluster still does not serve 40 s later. With one such node of five it does serve.
- **Cause.** With no seed, `make_store` makes an empty store of the new incarnation. At the next start `open_store` keeps it, and deletes the seed with no word.
- **Runs.** 3 of 3. **Fix.** Use the seed if the store has never held a log entry.

**Test.** `tests/finds/ledger/whole_bundle_thrown_away.py`, which is expected to fail.
