# N387: A function that may drop can inject with no finding for 33 s after its witness restarts.

Status: limit
Class: CLEAN

A second new key no longer gives that excuse: [settings-as-a-history.md](../settings-as-a-history.md), `AChange.N387_*`.

The core remembers what was blocked, and excuses what a restarted witness cannot tie: [new-keys.md](../new-keys.md). Tests: `HeldPackets.N387_*` and `held_packet_still_reads_inject.py`. What follows is from before that.

**Found by.** A developer (a model), in the simulator, while fixing [N385](N385-late-packet-after-a-new-key.md). A tester (a model) showed the quiet cases on the real programs.

**How it showed.** A function blocks 200 packets a second. Its witness restarts 12 s after one of them, which comes out 8 s later and reads `inject`.
So does a quiet function's one held packet, if the restart is followed by a new key or by the verifier's restart. And so does one that leaves translated,
since the verifier knows it only as it entered. If a later packet differs from it only in its IP id, that reads `modify`.

**Cause.** The witness's memory is gone, and of the packets blocked over 3 s before, the verifier keeps only the last 1,024, and those only until 8,192 more are blocked. It has none of those if the chain has changed its verifier or its key
since, since a checkpoint lists no blocked packet.

**Fix.** None. One was undone: for 30 s after a restart, the verifier excused any new packet if it lacked a record of some blocked one. That hid forgeries without limit ([N550](N550-restart-hides-forgeries.md)).
A count of the lost records is no bound either, since a function can block as many as it likes. Only their digests would do.
Keeping all records for 30 s had been tried before. It stops at 65,536, counts against the tenant's memory, and does not help a new verifier or key.

**Cost.** None yet.

**Reopened.** This entry was "a blocked packet that comes out after its witness's restart can read `inject`", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A function that may drop can inject with no finding for 33 s after its witness restarts, or after a second new key. The requirements allow 3 s.

**Proof of the limit.** Only its witness can tie a translated packet to the one that entered: the verifier's digests cover the fields that a NAT rewrites. A witness that has restarted has lost the headers of what the function still holds, which it may do for 30 s after the 3 s.
So a held packet that leaves translated, and a forgery, leave the same logs. The first must not be `inject`, so both read `late_or_injected`, which is never clean and raises an incident. Where the function rewrites nothing, the verifier's own names decide.

**Test.** `HeldPackets.N387_AForgeryIsToldFrom33s*` has a forgery on each side of the limit.

**Review of the proof,** by a second model. Accepted. A NAT may choose any port, so no digest that the verifier has can tie its exit to an entry.
The test did not check the doubt, and its early forgery came after only 12 s. It now has one after 32 s too, and demands a stray of unknown contents for each.
