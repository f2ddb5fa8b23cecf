# H813: An exit capture from a router's sniffer stream (TZSP) reads as every packet dropped and as many injected.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

An exit capture in TZSP, or in GTP-U, is 400 drop and 400 inject. The manual does not claim to read either, but refuses other unknown wrappings. Cause: `form_of` has no form for UDP, and the aligner calls captures unrelated only past
a million packets. Fix: refuse if many frames hold an entry packet at some offset in UDP.

**Test.** `tests/finds/field/sniffer_stream_accused.py`, which is expected to fail.
