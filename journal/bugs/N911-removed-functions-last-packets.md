# N911: a removed function's last packets read `inject` on a slow path

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function held packets for 2.6 s and the next link for 0.7 s. After `chain remove-function`, 18 untouched packets read `inject`.

**Cause.** The old path was closed when the witness that had left stopped forwarding, 3 s after it had heard. Its last packets were then still on the next link.

**Fix.** If a witness or tagger has left, the controller keeps the old path open for one link's limit more. Every tap that has left stops at the same time, so that holds for any number of functions. A first attempt did so for a tap that had only moved, too, and a test of moves caught that. A second added the time in the verifier, which then excused packets after the cluster had called the path closed; seed 249 of the simulation caught that. What such a witness has not sent by then is lost: [N916](N916-removed-function-loses-slow-packets.md).

**Test.** `tests/bugs/verdicts/removed_functions_last_packets_accused.py`.

**Cost.** After a witness or tagger leaves a chain, an injection or reroute reads `late_or_injected` for 6 s, not 3 s. No link or tenant can start that time.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
