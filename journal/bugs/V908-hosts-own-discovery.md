# V908: The host's own IPv6 start-up on a port was a critical `inject`, on a chain with no `mac`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Setting a port down and up gave five findings.

**Cause.** `LinkTalk` left out ARP and neighbour discovery only where points have a `mac`. Elsewhere they were packets like any other.

**Fix.** There they are still logged, and marked. One that a link makes or keeps is counted as `link_talk`, as the brief says, and a function is still held to those that reach it; see [the marks](../marking-frames.md).

**Cost.** A link can forge ARP on such a chain with no finding, as on others ([K8](K8-link-talk-unseen.md)). `link_talk = false` has them judged. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V908_*`, in simulated time. `tests/bugs/field/hosts_own_discovery_accuses_link.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
