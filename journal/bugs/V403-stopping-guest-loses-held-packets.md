# V403: A virtual machine's last datagram is lost in the hold as it exits.

Status: limit
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** A guest sent its last datagram and closed its tap device. That datagram was lost, and a link was accused.

**Cause.** It is [V303](V303-last-packets-die-in-the-hold.md).

**Fix.** V303's. The loss is its limit. The accusation is gone: see [N8151](N8151-exiting-guest-still-accuses-the-link.md).

**Review of the proof,** by a second model. As V303's, it holds with tc hooks only: a tracing program that delays the tap's detach was neither tried nor ruled out.

**Test.** `HoldLossTest.V403_*`, which fails without the lapse. `tests/bugs/cloud/stopping_guest_loses_held_packets.py` first asked that nothing be lost, and now checks that only a last datagram is, with no finding, that one is lost, and that as many read `tap_overflow`. It has no mark.
