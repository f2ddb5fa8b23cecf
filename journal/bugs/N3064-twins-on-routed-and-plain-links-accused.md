# N3064: On the way back, identical packets that reach one tap by a routed link and by a plain one read as altered.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Untouched traffic must get no finding. No node failed. UDP went past a selective function by a routed link of 200 ms. The function had `may_send`, and meanwhile sent the same bytes by its plain link.
All 20 read `modify` (2 runs), and none if it sent other bytes (1 run). 518afbab does not have it (1 run). With two such functions, one routed, a restart of the exit gave a false `drop` or `modify` (3 runs of 3).

**Cause.** Since N2100's fix an exit has two envelopes, and `Counter::leave` took the likelier one first. The plain link's packet so took its routed twin's entry, and the twin, whose TTL had fallen, fitted none.

**Fix.** An exit that fits both takes the plain link's entry, since whatever fits that fits the routed one too. It may still have been the routed packet. So neither class then shows any order, and if the one that it took met a gap, so did the other.

**Wrong guesses.** We first passed on the gap of the next entry that was owed, and then that of the oldest. Each accused an honest link in about 1 of 2,000 random logs. The class's birth gave none in 30,000.

**Cost.** Such twins have only the limit of 3 s.

**Test.** `OtherWays.N3064_*`, with a save and a new key. The tester's script passed on the real programs (2 runs). Its case with two functions had no script, and was not run again. The second test has such a gap. We saw both fail without the fix.

**Review of the tests,** by a second model. The new tests play the deleted script's case, and demand the same findings or more exact ones.
