# N78: An incident stream with `last=0`, opened during a ledger outage, replayed all history

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** It got all 75 old incidents as news.

**Cause.** A silent group's cursor stayed at 0, and the stream went on from there.

**Fix.** Taking the group's end once it answers would skip what it saves in the first moments, which is the outage's own
tampering. So with `last=0` a silent group is read from its start, and gives only what is no older than the stream. With `last`
above 0 the stream waits for every group. Either way it begins at once and says that it is behind, so that the command does not
reconnect and start later.

**Test.** `Claims.AStreamOpenedInAnOutageGivesNewsAndNoHistory`.

**Cost.** A stream with `last` above 0 gives nothing while one of its groups is down. A reader with `last=0` that also lost its
gateway got the history after all, until [N275](N275-outage-replays-incidents.md).
