# V1108: A link that loses 5% and copies 5% has 98% of its drops told with `packets: 0`

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Its incident says that the chain lost 0.1 to 0.4%, and may be only `info`.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**V1108** (V30: "What is done to the tenant's own packets is told as ever"; R24). It needs long connections: with one packet each, all drops counted. The copies do raise a critical incident. ee3e5331 has it, and it is of U16's family.
By reading: each counted copy moves `Matching::forgotten_to_` on (`pass_over`), so no drop can be proven a deed of its own. `ledger/coverage.cc` then sums only `packets`. Fix: count a drop's sequels in rates and severity.

**Test.** None in this repository fails for it yet.
