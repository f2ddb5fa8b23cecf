# N7203: At a card or a container's port, and in a reload or a change of points, verdicts still wait for Linux's lock on all interfaces.

Status: open
Class: LATE

**Found by.** A developer (a model), by reading, as what [N5304](N5304-taps-stall-at-a-port-change.md) left.

**Cause.** The counts that need no lock are exact only for a tap device, and for what a veth receives. At a card, and at the `tx` of a veth whose peer is in another namespace, a log is complete only as far as the audit has come. The tap answers pulls meanwhile.

The data thread itself still waits at a change of settings other than ports or the key, at the end of a survey, and in a handover. With three servers reloading at one moment on one kernel, a handover took up to 1.1 s.

**Plan.** Let the program note tcx's revision and any XDP program as frames pass, as the tagger's does for its holds. Let a successor make its hold devices on its keeper.

**Test.** None fails for it.
