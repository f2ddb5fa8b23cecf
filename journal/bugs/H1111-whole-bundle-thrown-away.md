# H1111: A ledger node that once started from a half-copied bundle throws the whole bundle's data away, so the restored cluster never starts.

Status: fixed
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** backup.md: "The groups serve once all their first replicas have started."
- **What happens.** Two ledger nodes of three start once from bundles that lack `state`. The whole bundles are then copied, and the nodes restarted. The cluster still does not serve 40 s later. With one such node of five it does serve.
- **Runs.** 3 of 3.

**Cause.** A seed was used only if there was no store, and else deleted.

**Fix.** A seed founds each of its groups whose history the store does not know.

**Test.** `RestoreTest.H1111_*`. The tester's script passes, with and without `--control`.
