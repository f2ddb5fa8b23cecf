# V108: Behind a NAT, a flood makes a third of the reroutes read as `drop`, with `packets: 0` and no `reroute` under `or`

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 1 of 1.

**Test.** None in this repository fails for it yet.
