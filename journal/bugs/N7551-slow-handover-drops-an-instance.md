# N7551: A tagger's reload that waits for Linux's lock can outlast a chain's patience with an instance, and tampering in those seconds gets no finding.

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), in [the last check of the promises](../promise-check-of-0.7.0.md), on 316a6b6e.

**How it showed.** Two runs of `tests/live_check/guests.py` went on at once, beside a whole CI, so that many ports changed on one kernel. In the one that had only an upgrade, floods and hasty ports, a reloaded tagger took 1.4 to 2.7 s from "is running" to "goes on with the logs".
At three of the four such reloads under traffic, both tenants' chains went on without that instance. Each had 5 to 8 s of blind strays, and blocks that read `tap_blind` or `no_evidence`. Three deeds of those times were not named, and no block of them was clean.
In a run by itself the handovers took 0.4 to 1.1 s, and nothing was of unknown contents.

**Cause.** A chain goes on without an instance that is silent for about 1.5 s, and a tagger answers no pull from its predecessor's stop until it has taken over.
That this time goes on waiting for the lock on all interfaces is [N7203](N7203-some-logs-still-wait-for-linuxs-lock.md)'s reading, and was not measured here. That entry has only the delay as its cost.
A real server shares the lock with fewer taggers than these runs did. [The runbook](../../docs/runbooks.md#upgrade) says that tampering is told throughout an upgrade.

**Fix.** [The old process answers until the new one can](../reloads-that-wait.md). It goes on serving its verifiers, on the connections that it has, until its successor has loaded its program and made its devices.
While the points change hands, either process answers a pull with "being reloaded", and a verifier counts that as a sign of life. A point that was blind or unaudited no longer costs its chain's log, but only a lapse for its own time.

**What an upgrade from 0.7.0 still has.** 0.7.0's taps stop answering at once, and 0.7.0's verifiers do not know that answer. So upgrade the verifiers' machines first. The wait is then only for the new process to listen.

**Cost.** A chain with several instances now waits for a slow reload, so its verdicts are late, where they were blind. `/healthz` fails during the handover, where it used to hang.

**Test.** `tests/bugs/core/slow_reload_drops_an_instance.py`: 80 of 280 drops were told before the fix when the successor started 3 s late, and 99 with `--slow-lock`. Now all are. It has no mark, since it has not had 20 runs under load.
`WatchedPumpTest.N7551_*` has the tap's part. `Instances.N7551_*` has the verifier's part in simulated time, and `HandoverTest.N7551_*` the blind point.

**It caused** [N8091](N8091-hung-predecessor-stalls-chain.md): an old process that hung stalled such a chain for two minutes. The wait now ends after 15 s.
