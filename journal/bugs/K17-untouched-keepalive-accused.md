# K17: A lone keepalive can be accused with nobody tampering, if a hop takes over 400 ms and longer than its period

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** In 3 of 20,000 simulated seeds (the project's figure). Seeded stories of a keepalive with slow hops, restarts and new
keys showed far more: 438 of 6,000.

**Cause.** Copies slip out of step with their arrivals, and the surplus or shortfall shows when they end. With no other packets to go by, a
hop that takes two periods has the logs of one that dropped two copies.

**Earlier attempts.** In part. Copies are kept in step with other packets ([copies-in-step.md](../copies-in-step.md)), and after blindness a stream may
end with copies to spare until it has been seen in step ([loose-streams.md](../loose-streams.md)). What is left needs no fault. If a hop takes
1 s and the first packets that it ever gets are copies 500 ms apart, the logs are those of a quick hop that dropped two. They differ only when
the stream ends, so either this is accused or a drop in a lone keepalive is never told. Remembering the hop's delay does not help with its first packets.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). A copy is overdue only after 3 s, or after three different packets have overtaken it.

**Test.** `Keepalives.K17_*`.
