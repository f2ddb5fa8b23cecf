# V913: A switch's answer to ARP was a critical `inject`, on a chain with no `mac`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** A bridge with `neigh_suppress` gave a `drop` of the question and an `inject` of the answer.

**Cause.** `LinkTalk` left out ARP and neighbour discovery only where points have a `mac`. Elsewhere they were packets like any other.

**Fix.** There they are still logged, and marked. One that a link makes or keeps is counted as `link_talk`, as the brief says, and a function is still held to those that reach it; see [the marks](../marking-frames.md).

**Cost.** A link can forge ARP on such a chain with no finding, as on others ([K8](K8-link-talk-unseen.md)). `link_talk = false` has them judged. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V908_V913_*`, in simulated time. `tests/bugs/field/switch_answers_arp_critical.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
