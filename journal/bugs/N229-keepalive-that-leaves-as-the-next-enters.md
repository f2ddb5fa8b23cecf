# N229: after a change of verifier, an untouched keepalive can read `inject` if a function holds each copy for almost exactly its period

Status: open

**Found by.** A developer (a model), in the played stories of [N310](N310-slow-copy-across-a-replay.md).

**How it showed.** Six keepalives of 1 s each pass a firewall. With a hold of 0.98 s, 13 of 200 stories end in a false finding, with 0.95 s three, and with 0.9 s none.

**Cause.** A copy leaves in the same run as the next one enters, so a hop may give each the last one's arrival. In the traced stories the replay does so from its first copy, and the stream's last
arrival is left over. Why the checkpoint does not account for that one is not traced. The first pass may itself have been out of step.

**Fix.** None. The first guess was that an arrival which the replay sets aside used up the copy that was due. Ruling that out changed no story.

**Test.** `SlowFirewall.Open_N229_NorIfEachLeavesAsTheNextEnters`.

**Cost.** None yet.
