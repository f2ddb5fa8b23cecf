# N229: after a change of verifier, an untouched keepalive can read `inject` if a function holds each copy for almost exactly its period

Status: fixed

**Found by.** A developer (a model), in the played stories of [N310](N310-slow-copy-across-a-replay.md).

**How it showed.** Six keepalives of 1 s each pass a firewall. With a hold of 0.98 s, 13 of 200 stories ended in a false finding, with 0.95 s three, and with 0.9 s none.

**Cause.** A copy leaves in the same run as the next one enters, so a hop may give each the last one's arrival, and the stream's last arrival is left over.
The checkpoint lists a slow copy as due to account for that. It missed one whose arrival lay among those of earlier runs. And an old arrival, which the replay had
set aside, used up the due copy, or cancelled a later one as in [N313](N313-keepalive-accused-after-two-restarts.md).

**Fix.** The checkpoint goes by the arrival's exact place, and an old arrival accounts for no loss.

| Stories with a false finding, of 1,500 | Hold of 985 ms | 999 ms | 1,010 ms |
|---|---|---|---|
| Before | 15 | 41 | 26 |
| An old arrival accounts for no loss | 1 | 14 | 1 |
| And cancels no later copy | 0 | 13 | 1 |

The one that was traced of those left is [N361](N361-blocked-copy-forgotten-by-a-replay.md).

**Test.** `SlowFirewall.NorIfEachLeavesAsTheNextEnters`.

**Cost.** None.
