# H405: The kernel tagger reorders a UDP connection that mixes short and fragmented datagrams when its sender changes CPU.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 1. kernel-tagger.md, "Order": "A connection that moves to another CPU joins its held frames while the spell lasts."
- **What happens:** One UDP socket sends short and fragmented datagrams, and its thread is made to change CPU after every second one. 56 to 64 of 24,000 are overtaken. None is without fragments, nor with `--no-tagger`.
  With a change after every tenth, 1 of 12,000 was. It needs no flood or stall, unlike N1480 and N1686.
- **Cause:** `connection_of` (programs/holding.h) hashes the ports of whole datagrams and none of fragments, so one connection has two entries in `places`.
- **Runs:** 3 of 3. **207f277:** no.
- **Fix:** Leave the ports out of that hash, or also keep a place for the pair of hosts, which fragments follow and set.

**Test.** `tests/finds/plane/fragments_overtake_on_new_cpu.py`, which is expected to fail.
