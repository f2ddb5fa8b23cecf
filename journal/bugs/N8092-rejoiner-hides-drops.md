# N8092: N4664 still stands for an instance that is listed again: drops on the link to its stage get no finding

Status: open
Class: CLEAN

**Found by.** An outside tester (a model), whose report and runs these are.

It is CLEAN (no finding; the blocks are `tap_blind`). **New since 144d76e4: no.** N4664's fix (057743c8) is not whole, and its entry's "What it still excuses" lacks this case.

**Promise.** 4: a tap's trouble excuses only what it can explain.

**How it showed.** An idle instance of a function that may not drop is listed, taken away, and 4.5 s later listed again while its witness is paused for 4 s. The link to the stage drops 15 packets meanwhile. 5b835803 told 1 and 0 (2 runs of the script). At a first listing it told 15 (`--control`). 0.7.0 told 0.
In a longer run with three listings and no other fault, the first one's drops were all told, and those of the second and third were not (43 of 200). No other tap had a gap, and the cap of 1,024 was far off.

**Cause (from reading; not confirmed).** `Gaps::add` sets `is_joining` only if `listed_` has the source, and `set_listed` is called only when a log begins (recovery_instances.cc:76). `Recovery::write_off` begins a stand-in log only if `log.lives().empty()`. A source that still has its earlier stay's life gets a plain `add_blind`, so nothing is awaited. The other candidate is the `blind_until` that its leaving gap gives the new watch.

**Smallest fix.** None tried. Mark the write-off's gap as joining whenever the source's last stay has no log yet.

**Also seen.** In those longer runs, in which the joiner left again within 9 s, none of the drops that were told this way named a connection, though the function changes nothing.

Script: rejoiner_hides_drops.py (layout tests/bugs/core).
