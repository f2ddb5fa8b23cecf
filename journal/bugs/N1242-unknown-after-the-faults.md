# N1242: a block may be of unknown contents long after the faults have ended

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), in the simulator, after the switch to [deciding by counts](../deciding-by-counts.md).

**How it showed.** In 127 of 16,000 seeds, before the last mend below. Of 60 of those seeds, 16 still show it. The verifier before the switch had 1 in 3,000.

**Cause.** One is known. For 33 s after a gap that forgets, a firewall recalls every packet that it passes as one that it may still hold. A harmed packet is then not lone, so its finding becomes a stray, and
its own block is `no_evidence` where it should be `tampered`. That is mended for modifications, injections and most reroutes. The rest were not traced.

**Fix.** In part, as above.

**Test.** `Simulations.Open_N1242_LeaveNoBlockUnknownWithoutCause`.
