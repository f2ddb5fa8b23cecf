# H413: A tagger at the tx point of an ingress shaper's ifb device sends every held packet back to its sender, loses over half the traffic, and blames the link.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** 2,281 to 3,366 of 5,000 packets went back to their sender, and read `drop`.

**Cause.** An ifb device sends a frame on by `from_ingress`, and from Linux 6.4 each redirect sets that anew.

**Fix.** At `tx` a tagger holds only on kinds of device that are known to send a frame by its bytes, marks and route. `status` names the cause on any other ([holding on evidence](../holding-on-evidence.md)).

**Cost.** A lone chain is not clean at an ifb device.

**Test.** `IfbHarmTest.H413_*`.

**Ran.** The tester's script: all 5,000 arrived, with no finding.
