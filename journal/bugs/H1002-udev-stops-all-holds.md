# H1002: On a host with systemd's udev, a kernel tagger at a tx point holds nothing, so no block is ever clean and make test-package fails.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** No block was clean, the hold queues carried no frame, and `status` named no cause.

**Cause.** That of [H1001](H1001-udev-makes-tagger-drop-packets.md). The `tx` queues lost their carrier with the hub. A spell that found no queue was passed over in silence.

**Fix.** As for H1001. After eight such spells in a row `status` says so, and a queue that refuses or does not keep its plugs is replaced, whatever the cause ([holding on evidence](../holding-on-evidence.md)).

**Cost.** None.

**Test.** `HarmTest.*H1002_*`, and `make test-package`.

**Ran.** The tester's script: 5,706 of 6,000 packets were clean, and all arrived in order.
