# N400: a witness's restart got a NAT that changed nothing accused

Status: fixed

**Found by.** A tester (a model). The fix of [N395](N395-nat-stops-translating-udp.md) caused it.

**How it showed.** A sender streamed the same datagrams to two receivers through a slow function. After its witness restarted, about 100 packets read
`drop`.

**Cause.** A packet that entered before the restart was tied to the other receiver's copy, and the witness took that for a translation. It then
refused each packet of that connection that left as it entered.

**Fix.** A packet that leaves as it entered, where a translation was expected, proves no tampering and is not vouched for: its block has unknown
contents. Its tie is `forgotten` with a digest rest of 1, so that the verifier does not pair it by its digest. A drop, a change or an injection beside
such packets was tried on the real programs, and each is still found.

**Test.** `tests/bugs/verdicts/restart_makes_idle_nat_accused.py` and `Translations.APacketThatANatLeavesUntranslatedIsInDoubt`.

**Cost.** A NAT that stops translating UDP reads `unverifiable`, no longer `modify`. The wrong translation is still learned, so that connection's
blocks have unknown contents for 25 s (110 s for TCP).
