# H604: Taps on a machine where another cluster once ran went on running that cluster's chain, and lost every packet.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** 4.
- **What happens:** none of 1,201 packets arrives, and blocks read `tampered`. `status` has both taps up, and `--wait` takes them for ready. Only their `/healthz` fails, and the tagger's log says nothing.
- **Runs:** packets lost in 5 of 5; accused in the 2 of those whose verifier was `verifier-1`, as it is in the script. 207f277 has it.

**Cause.** A tap's cache did not name its cluster, and its revision was above the new cluster's.

**Fix.** Bundles name their cluster, and each node notes that beside its state. It renames what another cluster left before it reads anything. State that only an earlier release has opened names no cluster, and is adopted once. See [whose state](../whose-state.md).

**The earlier test.** `RestoreTest.H603_H604_H609_*` and `tests/bugs/operator/used_machines_run_another_clusters_state.py`. The tester's script passes, with and without `--control`.

**Left.** A part of it still stands, as [N2360](N2360-upgraded-store-takes-other-clusters-name.md).

**Mended in part.** It was found as: "Taps on a machine where the default cluster was once tried go on running that cluster's chain and show as up, so every packet is lost and the link can be accused." That case passes. The entry stays open for what its title says.

**What closed it.** The fix of N2360, and a rule for state that only an earlier release has opened: [just the nodes that such a release set up adopt it](../whose-state.md#state-that-names-no-cluster).

**Test.** `RestoreTest.H603_*` and `RestoreTest.N2360_*`. We saw the new ones fail without the fix.
