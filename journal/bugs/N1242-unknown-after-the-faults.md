# N1242: a block may be of unknown contents long after the faults have ended

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), in the simulator, after the switch to [deciding by counts](../deciding-by-counts.md).

**How it showed.** In 127 of 16,000 seeds, before the last mend below. Of 60 of those seeds, 16 still show it. The verifier before the switch had 1 in 3,000.

**Cause and fix.** One of several copies got the fate of a lone missing packet, and so `no_evidence`. It now reads `identical_copies`. See [sweeping seeds](../sweeping-seeds.md).

**Test.** `Firewall.N1242_*`. The pinned seeds no longer played the bug ([K106](K106-samples-pass.md)).
