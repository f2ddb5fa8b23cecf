# N275: `incidents --follow --last 0`, begun in an outage, printed all history once it had reconnected

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The command printed old incidents after its gateway was killed, or had ended the stream itself after 30 s.
`--cursor-file` saved the same place.

**Cause.** The fix of [N78](N78-follower-replays-history-after-outage.md) kept in the stream which groups were to give only news.
Its cursor had no position for them, which means their start.

**Fix.** The cursor holds that: a time for each such group, until the group has been read to its end. The feed applies it to every
read, so a plain `last=0` with one group silent is mended too. Giving no cursor was rejected, since a reader that reconnects would
then miss what came between.

**Test.** `Claims.ACursorFromAnOutageGivesNewsAndNoHistory`.

**Cost.** Such a cursor is 17 bytes longer for each group. Its time is on the first gateway's clock.
