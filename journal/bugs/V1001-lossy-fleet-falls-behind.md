# V1001: on a network that loses a fifth of its packets, chains fall up to 40 s behind

Status: open
Class: LATE

**Found by.** A model, in one run on thirty virtual machines. The figures are not our own.

**How it showed.** Chains of 12,000 packets/s were up to 40 s behind on half idle machines.

**Cause.** A tester (a model) repeated its picture on one machine as [V1103](V1103-far-witness-puts-lossy-chain-behind.md), [V1104](V1104-lossy-link-fills-verifier.md) and [V1105](V1105-slow-link-to-witness-stops-all-tenants.md), which are fixed.

**Left.** With 20% loss and 100 ms between a verifier and a witness, a quiet tenant there now stays 2.0 s behind. A chain of 12,000 packets/s that loses 20% itself was 52 s behind after 60 s, in one run.
It must fetch some 300 kB/s, and by the usual formula one TCP connection carries about a tenth of that on such a network. We did not measure that. Tallies would not fit either. It needs several connections, or a code that sends only what differs. The fleet was not run again.

**Test.** `tests/bugs/limits/lossy_network_stops_all_tenants.py` is expected to fail.
