# N892: a blackout of traffic that comes in bursts over 30 s apart is never told

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A job sent 100 packets in 1 s, every 33 s. The firewall blocked three bursts, and there was no `blackout`.

**Cause.** A pause of 30 s ended the withheld blackout, so each burst began from nothing. [N481](N481-blackout-after-quiet-untold.md) mended only the quiet before the first.

**Fix.** One was built in `0372eab`, and undone. A pause ends only a blackout that is long enough to be told. Any other goes on. That alone would join an old scan to packets that are blocked once traffic passes again,
since those may be listed first. So the blackout notes when it resumed, is withheld for a block's length from then, and is dropped if a packet passed earlier.

Keeping only bursts of 20 packets or more was considered. It raises fewer blackouts on scanned chains, but never tells of a dead firewall in front of a slow health check.

A tester (a model) then showed three wrong answers that it caused: a blackout named the wrong function ([N1030](N1030-blackout-blames-earlier-blocker.md)), a false one spanned
3,200 packets that passed ([N1031](N1031-blackout-spans-lost-time.md)), and slow probes used up the one blackout that a real outage should have had. Those are worse than a
missing incident, whose blocks still count the blocked packets rightly. Left to try: join bursts only if one function blocked both, and nothing was lost between them.

**Second fix.** That was built. A short burst is set aside at a pause, and forgotten at any pass or gap. A later burst of the same function is joined to it only once it is over and too short by itself, so a real
outage is still told with its own times, and a pass that is listed late has had its say.

**Test.** `NewBlackouts.*`, and `tests/bugs/clients/blackout_of_bursts_untold.py`.
