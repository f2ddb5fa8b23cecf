# N450: after a witness's restart, a function that shifts sequence numbers is accused if payloads repeat

Status: fixed

Ended by [lookalikes-as-families.md](../lookalikes-as-families.md). Test: `Misses.NorIsOneThatIsShifted`. What follows is from before that.

**Found by.** A developer (a model), as a limit of the fix of [N405](N405-restart-makes-normalizer-accused.md).

**How it showed.** In a unit test, a stream cycles through three payloads, and three of its segments are inside at the restart. Its last three segments get no tie.

**Cause.** Each segment is tied to the one a cycle later, with an offset that stays the same. Nothing shows that it is wrong until the stream ends or stops repeating.

**Fix.** None. N405's fix knows the packet that was passed over by its digest, which a shift changes. Knowing it by its IP id was undone ([N552](N552-new-key-accuses-renumberer.md)). Excusing as many bytes as left in a log's first 4 s would
mend it, and would give every shifted connection of that time as many bytes to forge later.

A narrower excuse was worked out, and not built: one for each payload that repeated in those 4 s. It mends the stream's end, but not a stream that stops repeating, whose offset would have to be learned again.

**Test.** `Misses.Open_N450_NorIsOneThatIsShifted`.

**Cost.** None yet.
