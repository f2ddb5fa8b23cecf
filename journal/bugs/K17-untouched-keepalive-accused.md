# K17: A keepalive can be accused with nobody tampering, mostly where a hop is slower than its period and little else is sent

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** In 3 of 20,000 simulated seeds (the project's figure). Seeded stories of a keepalive with slow hops, restarts and new
keys showed far more: 438 of 6,000.

**Cause.** Copies slip out of step with their arrivals, and the surplus or shortfall shows when they end. With no other packets to go by, a
hop that takes two periods has the logs of one that dropped two copies.

**Fix.** In part: 74 of those 6,000 stories are left ([copies-in-step.md](../copies-in-step.md)). A finding now also waits for the tagger's
sums to the end of its copies' window, which the reviewer's seed 499497 needed. What is left needs a hop's delay to be remembered, also
across a new key.

**Test.** `Keepalives.Open_K17_ALoneKeepaliveOnASlowHopIsNotAccused`; `Keepalives.OutliveRestartsAndNewKeys` for what is mended.

**Cost.** See [K31](K31-deed-in-a-stream-untold.md).
