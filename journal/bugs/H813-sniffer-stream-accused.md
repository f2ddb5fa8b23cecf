# H813: An exit capture from a router's sniffer stream (TZSP) reads as every packet dropped and as many injected.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

An exit capture in TZSP, or in GTP-U, is 400 drop and 400 inject. The manual does not claim to read either, but refuses other unknown wrappings. Cause: `form_of` has no form for UDP, and the aligner calls captures unrelated only past
a million packets. Fix: refuse if many frames hold an entry packet at some offset in UDP.

**Fix.** An IP packet at the end of a UDP datagram is a form of its own, and so is each IP protocol that we do not read. A capture with a quarter of its frames in one is refused, with the cause, on H811's condition.

**Cost.** The survey looks at the first 96 bytes of each datagram. An encrypted UDP tunnel at one end cannot be recognised so, and is still accused.

**Test.** `Around.H813_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.

**Since.** This caused [N2701](N2701-rejected-protocol-refused.md), which is fixed.
