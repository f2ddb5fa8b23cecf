# A change is dated by a steady clock

## The problem

A verifier that hears late of a change must place it among the packets of its backlog. It had the wall clock of the gateway that took the change, and believed that only if a tap's log agreed to a second.
With a clock 2 s off, a tester (a model) got no finding for any of 40 drops from before a new `may_drop` (N2604).

## Options

Only the last was built. The figures of the first two are from that bug's entry.

| Option | Why not |
|---|---|
| A tap's last sync | It is 4 to 8 s old. |
| The verifier's lease | A new owner has none. |
| The first tap that heard | If all were cut off, a permission would begin late, and accuse. |
| Correcting for the wall clocks' present difference | A clock may have stepped since. |
| Each replica of group 0 notes when it applied the change, and when it was last in step before | Chosen. It stores nothing. |

The bounds are a beat apart, plus the 0.4 s for which a sync may be held. The wall clocks' date is kept where it lies between them, since it is finer.
A replica that has just woken or started believes itself in step, so it notes nothing until it has had time to learn better.

## What is left

A replica that was away knows no time, or only wide bounds (N2880).
