# Q9: After a restore with the old release, a later inline chain forwards nothing

Status: open
Class: HARM

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Every `upgrade check` passes, and `status` is healthy.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**Q9** (B14, O32, J4). `own_cache` in setup/stored_edition.cc takes another incarnation's cache for empty, since it "will be set aside". But a tap reads it after a restore. So N6453's guard is off once the new bundle is in place. The runbook advises the other order.
*Fix:* give `check_chains` every cache of the same cluster, and have a tap report the chains that it cannot read.

**Plan,** which is untried. Have a tap skip only the cached chains of a later edition and report them, and keep `status` unhealthy while one is missing.

**Test.** None in this repository fails for it yet.
