# N387: a blocked packet that comes out after its witness's restart can read `inject`

Status: fixed

**Found by.** A developer (a model), in the simulator, while fixing [N385](N385-late-packet-after-a-new-key.md). A tester (a model) showed the quiet cases on the real programs.

**How it showed.** A function blocks 200 packets a second. Its witness restarts 12 s after one of them, which comes out 8 s later and reads `inject`.
So does a quiet function's one held packet, if the restart is followed by a new key or by the verifier's restart.

**Cause.** The witness's memory is gone, and of the packets blocked over 3 s before, the verifier keeps only the last 1,024, and those only until 8,192 more are blocked. It has none of those if the chain has changed its verifier or its key
since, since a checkpoint lists no blocked packet.

**Fix.** For 30 s after its restart, a witness marks each packet that it cannot place. The verifier accuses a marked packet only if it has a record of every packet blocked in the 30 s before.
Otherwise it is `tap_blind`. So the witness says that there was a restart, which a new key or verifier would hide, and a verifier with all its records still finds an injection.
Keeping all records for 30 s had been tried before. It stops at 65,536, counts against the tenant's memory, and does not help a new verifier.

**Test.** `HeldPackets.OneOfManyBlockedLongBeforeARestartIsNoInjection`, `OneIsNoInjectionAfterARestartAndANewKeyOrVerifier` and `tests/bugs/verdicts/held_packet_still_reads_inject.py`.
`OnlyARecentRestartLeavesAnInjectionInDoubt` and `ARestartExcusesNoOtherPacket` guard it.

**Cost.** For 30 s after its witness's restart, what a function injects or alters is `unverifiable` and no finding, if it blocked over 1,024 packets in that time, or the chain's verifier or settings are new.
