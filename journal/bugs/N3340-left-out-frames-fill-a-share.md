# N3340: On a trunk, a flood that a chain leaves out by protocol or port, or by direction at the witness of a function with `reject`, takes that chain's room in a paused tap's ring.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), looking for the mistake of [N3081](N3081-flood-towards-a-prefix-fills-its-share.md) elsewhere. It was not run on the real programs.

**How it showed.** In the kernel's test, a chain that selects `tcp net 10.1.0.0/16` had UDP frames of that prefix copied into its share.

**Cause.** The kernel program knows only a selector's VLAN and first prefix. And a witness needs the packets that its function may reject: a reset that the chain selects may answer one that it leaves out
([N2803](N2803-rejecting-unselected-packet-accused.md)).

**Fix.** None was tried. The first needs the program to read protocols and ports just as the process does, or a chain would miss a frame that it selects. The second needs a share of its own for those packets, whose losses excuse only answers.

**Test.** `DirectedTrunkTest.Open_N3340_*` shows the first.
