# N8092: N4664 still stood for an instance that is listed again: drops on the link to its stage got no finding

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), whose report and runs these are.

It is CLEAN (no finding; the blocks are `tap_blind`). **New since 144d76e4: no.** N4664's fix (057743c8) is not whole, and its entry's "What it still excuses" lacks this case.

**Promise.** 4: a tap's trouble excuses only what it can explain.

**How it showed.** An idle instance of a function that may not drop is listed, taken away, and 4.5 s later listed again while its witness is paused for 4 s. The link to the stage drops 15 packets meanwhile. 5b835803 told 1 and 0 (2 runs of the script). At a first listing it told 15 (`--control`). 0.7.0 told 0.
In a longer run with three listings and no other fault, the first one's drops were all told, and those of the second and third were not (43 of 200). No other tap had a gap, and the cap of 1,024 was far off.

**Cause.** For some seconds after an instance has left, the checkpoint still has its log. If its tap could not be read, the verifier took the gap for that earlier stay's, and only a log that began with a listing made a source a joiner.
In simulated time, 2 and 0 of 80 drops were told after 2 and 4.5 s away.

**Fix.** A source whose last stay began with a listing is a joiner, whichever of its logs is missing.

**What it still excuses.** The unread end of the earlier log is a gap of its own, which reaches 0.17 s past the checkpoint.

**Test.** `AnInstanceThatJoins.N8092_*`, which fails without the fix. `tests/bugs/core/rejoiner_hides_drops.py` has no mark, since it has not had 20 runs under load.

**Also seen.** In those longer runs, in which the joiner left again within 9 s, none of the drops that were told this way named a connection, though the function changes nothing.
