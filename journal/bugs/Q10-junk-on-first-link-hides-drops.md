# Q10: Beside a million junk packets a second on the first link, 4 to 51 of 200 drops are told

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), on the programs of 144d76e4. The title's figures are from that report.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Cause.** The witness shed the whole chain, and so excused every drop beside it.

**Fix.** [Taps shed keyed shares of connections](../shedding-shares.md), and a huge one by name. The tester's script, whose junk is of one connection, told 200 of 200 in each of three runs, and its control passed. In turns with two of those, 3a0bbda8 told 59 and 96.
Junk of many connections leaves a sample watched that no link can know, and only its drops are told. Junk in a victim's own connection is [N9400](N9400-a-shed-share-has-no-count.md). A chain of edition 5 is still shed whole.

**Cost.** Kernel programs take about half as long again while they shed.

**Test.** `AnyTapSheds.*`, `ShedShares*`, `ChangingShares.*`, `SharesInAProgram.*` and `TapsOfAChain.Q10_*`. The last also shows the old blindness, on a chain of edition 5.
`tests/bugs/kernel/junk_on_one_link_hides_no_drop.py --first` now demands every drop. It passed its one run, beside 5.8 million junk packets a second. It fills three cores, and has no mark.
