# N229: after a change of verifier, an untouched keepalive can read `inject` if a function holds each copy for almost exactly its period

Status: open

**Found by.** A developer (a model), in the played stories of [N310](N310-slow-copy-across-a-replay.md).

**How it showed.** Six keepalives of 1 s each pass a firewall. With a hold of 0.98 s, 13 of 200 stories ended in a false finding, with 0.95 s three, and with 0.9 s none.

**Cause.** A copy leaves in the same run as the next one enters, so a hop may give each the last one's arrival, and the stream's last arrival is left over. In one traced story the checkpoint had
not listed a slow copy as due, since its arrival lay among those of earlier runs. The rest are not traced.

**Fix.** In part. The checkpoint now goes by the arrival's exact place. That leaves 7 stories of the 13, and none of the three.

**Test.** `SlowFirewall.Open_N229_NorIfEachLeavesAsTheNextEnters`.

**Cost.** None yet.
