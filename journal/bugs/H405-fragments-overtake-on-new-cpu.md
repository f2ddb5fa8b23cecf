# H405: The kernel tagger reorders a UDP connection that mixes short and fragmented datagrams when its sender changes CPU.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** 56 to 64 of 24,000 datagrams were overtaken.

**Cause.** A connection was named by its ports, and fragments by none. So it had two places, and its fragments did not follow it to another CPU's queue.

**Fix.** A first fragment is named by its ports, and leaves them for the later ones. The name is now also read behind VLAN tags and IPv6 extensions. We did not leave the ports out, as the report proposed: all of a tunnel would then be one connection on many CPUs, which would wait for each other at every spell's end.

**Cost.** A map of 32,768 datagrams, and a look at each frame's IP header.

**Test.** `HarmTest.H405_*`.

**Ran.** The tester's script: 0 of 24,000.
