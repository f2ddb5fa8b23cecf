# Q29: A guest's Wake-on-LAN, or its frame for a later stage, raised a critical incident.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Three broadcasts on a real bridge raised two critical incidents, and three frames for the second function one.

**Cause.** Only IP for a group was excused. [N4250](N4250-frame-for-another-stage.md) named the sender, and kept the severity.

**Fix.** A frame for a group is excused whatever its type. One that was addressed elsewhere is told with the label `switched` and names its sender, if it arrives at a stage that has that address; see [the marks](../marking-frames.md).

**Cost.** A link that answers ARP falsely can make a sender go round the firewall. That is still a `reroute`, but now minor. On a routed link the router behind the exit may be the link's own, so a frame for that address gets no label: all of that chain's deeds would have one. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.Q29_*` and `Addresses.N4250_*`, in simulated time. `tests/bugs/core/tenants_frame_is_critical.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
