# V714: A ledger group that is down for 45 s leaves no `stalled` incident

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 3 of 3.

**V714** (R12). A new leader knows no chain's age, so `StallWatch::look` counts from its own start. *Fix:* count from the chain's saved `complete_at`, where the ledger's clock or calendar spans the outage.

**Test.** None in this repository fails for it yet.
