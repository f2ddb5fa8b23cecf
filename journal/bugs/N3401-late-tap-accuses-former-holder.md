# N3401: If one tap hears of a narrower `may_drop` half a minute late, the packets that the function held read `inject`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 8ab716aa, first in a random run.

**How it showed.** chains.md says that a packet "that entered under `may_drop` may still be held for 30 s". A firewall held ten UDP packets for 12 s, and meanwhile its `may_drop` became `drop tcp`. The exit was paused for 36 s.
All ten were told as injected (2 runs of 2). With no pause there was no finding (1 run). 73ce32a2 and 518afbab have it too (1 run each). It is what is left of N3104.
In the random runs a paused tagger or witness did the same, and a packet that a link held across the change was counted twice.

**Cause.** The old core runs on until the last tap has heard, and let the names expire meanwhile. The next core begins at the change.

**Fix.** Those lists no longer age once the path has ended.

**Cost.** They are kept until the last tap has heard, within the core's caps.

**Test.** `Leftovers.N3401_*` failed without the fix. Its first form, with a tap that answered and did not hear, passed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the cause of the deleted script's case, demands the exact findings, and is also run across a move.
