# F76: held frames lost their flow hash, which broke connections behind ECMP and reordered them under RPS

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** In the tester's runs, half the connections through two stateful firewalls broke.

**Cause.** A frame that is written to a tap device is a new one. Only its mark and priority were restored.

**Fix.** The ticket keeps the hash, the receive queue and the packet type, and they are set before the frame is steered. Setting every hash with `bpf_set_hash`
would be wrong: that marks it as covering ports, and ECMP then uses it where it would have worked out its own. No field shows that mark, so the program finds
out, on the copy that it is about to discard, whether the kernel would keep the hash and whether it would arrive at the same.

**Test.** `GatesTest.AHeldFrameKeepsItsHash` fails on `9bb1a7a`. The testers' scripts now break 0 of 16 connections, with 96% clean, and reorder 0 of 160,000
packets.

**Cost.** Up to two hash computations for a held frame.
