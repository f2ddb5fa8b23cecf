# N1831: beside many lapses, two deeds of one connection can show as two findings and a sequel

Status: open
Class: WRONG

**Found by.** A developer (a model), in one of 3,000 fresh seeds: 469116635000465. It passes without the changes of [N1801](N1801-untold-deeds-in-a-sweep.md) to the core.

**How it showed.** Among seven lapses in 70 ms, a connection had a replay on one link and a drop on the next. The replay was told. So was a packet that had only passed a tap unlogged, and the true drop became its sequel.

**Cause.** Read from a trace, and not confirmed. The matching paired the drop with the unlogged packet, which a gap had paid for. The teller then told those two apart.
Of N1801's three changes, the likely trigger is that a replay in a shadow now spends a count.

**Another seed.** In 4086749204018477, which plays up to b074d3e6, the audit misses a drop whose finding is in its block. It probably gives that finding to a deed that a lapse could excuse.

**Test.** None yet.
