# N3340: On a trunk, a flood that a chain leaves out by protocol or port, or by direction at the witness of a function with `reject`, takes that chain's room in a paused tap's ring.

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), looking for the mistake of [N3081](N3081-flood-towards-a-prefix-fills-its-share.md) elsewhere. It was not run on the real programs.

**How it showed.** In the kernel's test, a chain that selects `tcp net 10.1.0.0/16` had UDP frames of that prefix copied into its share.

**Cause.** The kernel program knows only a selector's VLAN and first prefix. And a witness needs the packets that its function may reject: a reset that the chain selects may answer one that it leaves out
([N2803](N2803-rejecting-unselected-packet-accused.md)).

**Fix,** by another developer (a model). At a plain point the program now tries all of a chain's selectors on a frame (`terms.h`), and copies none that is surely left out. The tagger's gate still takes the frame, so a connection keeps its order.
The process decides as before, so the program may copy too much, and never too little. It copies whatever it cannot be sure of:

- frames that are not IP, or have IPv6 extension headers, odd lengths or UFO;
- those that only `handshake` leaves out, and all of a chain with over 96 terms;
- at a witness, those that its function may change into selected ones, and fragments that it may reject.

Whoever chooses such frames could as well send some that the chain selects.

The witness of a function with `reject` gets left-out frames while its ring is under a quarter full. Past that they are only counted, apart from the chain's losses.
For 30 s each lets two resets or errors that fit no packet read `unchecked_change` in place of `inject`. Before, each also excused drops, and anything injected.

**What lost.** To skip left-out frames only in a filling ring would have been safer still, but a tenant who selects only its DNS would go on paying for the copies of its transfers. A single frame on the shortcut is still copied while there is room.

**Cost.** A chain with selectors has 4 KB for each side and direction, and a look-up for each frame that goes the long way. A witness's handover has two more numbers. Nothing was timed, and it was not run on the real programs.

**Test.** `DirectedTrunkTest.N3340_*`, of which one holds the program to the process on random selectors and frames, and `Permissions.N3340_*`. The first line of the first was the open test.
