# H104: A keepalive that is replayed 41 s after another copy was dropped leaves its block clean, and is shown only as a sequel of 0 packets.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** One keepalive is dropped, and another is replayed 41 s later. Its block is clean, and no packet is counted. It is not wholly hidden: a stray shows an `inject` sequel of
0 packets, and the manual does say that a sequel may be a deed of its own. This is `old-drop-hides-replay`, and it needs no restart of the verifier.

**Cause.** A lost copy may come out in a later one's place, and that in the next one's (N1200). So each copy renewed the lost name, even where other packets had overtaken them all and no such chain was possible.

**Fix.** The lost name lasts 30 s. Beyond that, the newest copies stand for it, each only until it is overdue itself.

**Test.** `Excuses.H104_*`. `Histories.N1200_*` holds the other side. The tester's script passed on the real programs, with and without its trigger (one run each).
