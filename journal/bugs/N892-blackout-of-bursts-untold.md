# N892: a blackout of traffic that comes in bursts over 30 s apart is never told

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A job sent 100 packets in 1 s, every 33 s. The firewall blocked three bursts, and there was no `blackout`.

**Cause.** A pause of 30 s ended the withheld blackout, so each burst began from nothing. [N481](N481-blackout-after-quiet-untold.md) mended only the quiet before the first.

**Fix.** A pause ends only a blackout that is long enough to be told. Any other goes on. That alone would join an old scan to packets that are blocked once traffic passes again,
since those may be listed first. So the blackout notes when it resumed, is withheld for a block's length from then, and is dropped if a packet passed earlier.

Keeping only bursts of 20 packets or more was considered. It raises fewer blackouts on scanned chains, but never tells of a dead firewall in front of a slow health check.

**Test.** `Blackouts.BurstsAddUpHoweverFarApartButAFewProbesAreNone` and `Blackouts.AScanIsNotJoinedToWhatIsBlockedOnceTrafficPassesAgain`.
`tests/bugs/clients/blackout_of_bursts_untold.py` takes over a minute, so CI does not run it. In N481's test, the first blackout now begins at the first blocked burst.

**Cost.** A field in `Incident`. An idle chain gets one blackout after 20 blocked probes with no packet passed, however slowly they come. Fewer raise none.
A blackout is dated from the first packet that was blocked since one passed, which may be an old probe.
