# N6001: While a chain is counted, junk in merged frames hides the drops of later hops, and most of itself.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), with `tests/bugs/kernel/junk_on_one_link_hides_no_drop.py --first --rate 1000000`.

**How it showed.** The first link injected a million packets a second, and no tap lost any. None of the 200 drops of the function and the last link was told, and only 0.2 of the 12 million injections.

**Cause.** A packet whose IP id Linux may have chosen has an alias. A tally had only their number, and each excused one drop and one injection of any name. Every packet of that junk had one.

**Fix.** A tally has each packet's alias, and an exit tries both names. If both are inside it takes both, and they are recalled. So the doubt stays with those two names.

**Test.** `CoarseCount.N6001_*`, and that script, which needs more cores than CI gives one.
