# Q36: After a gateway and its ledger stand still for 4 s unawares, stale answers say current for a second, until the verifier speaks

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Q36** (B12). N6603's entry proves most of it unavoidable, but says `fixed`, and no page of the manual has it. *Fix:* list it as a limit.

**Plan,** which is untried. Before the first answer after a pause, compare with one clock outside the machine where there is one, and list the rest as a limit.

**Test.** None in this repository fails for it yet.
