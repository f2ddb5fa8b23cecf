# N612: adding hundreds of chains at once stalls a tagger in the kernel

Status: open

**Found by.** A tester (a model), on the real programs. It is a regression from the brake (N351, N562).

**How it showed.** One tenant got 510 chains with plain `rx` points. Another tenant's chain had no verdict for 2.7 s, against promise B12, and for 3.9 s on a
busier machine. Without the brake it was 1.0 s. The tagger's restart with those chains took 2.3 s in place of 0.9 s. No packet was lost.

**Cause.** By reading: `Brake::add_slot` adds eight HTB classes for each chain on the tagger's thread, and each takes longer than the last.

**Fix.** None. A developer (a model) let slots wait for their queues, which were added for half the time at most, from `add_slot` and `mend`. The restart then
took 1.3 s, but adding the chains still cost 6.1 s, in one run each on a busy machine. That was undone. The likely reason is that all chains are attached in one
turn, whose other work counted as rest. The queues need a timer or a thread of their own. Undoing the brake would lose packets, which is worse.

**Test.** `tests/bugs/kernel/new_brakes_stall_tagger.py`. It has no marker, because its limit of 1.8 s depends on the machine's speed.

**Cost.** None yet.
