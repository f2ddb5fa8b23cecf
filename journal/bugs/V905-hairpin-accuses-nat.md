# V905: With `back` points, each packet of a NAT's hairpin is a critical `reroute`

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**A packet that leaves a function by the arm at which it came (V905).** Breaks B22, B27 and W6. With `back`, each direction is a leg, and only `reject`'s answers may change legs (read).
The same points without `back` read clean. Fix: tie such a packet across the legs, as the witness ties answers. Where the path cannot follow it, make it `unchecked_change`.
It holds for any function that routes, with or without `nat`.

**Test.** None in this repository fails for it yet.
