# N2881: Over 32 changes within one backlog push the oldest settings out, and the logs of those are never judged.

Status: fixed
Class: CLEAN

**Found by.** A model, as a lead. A developer (a model) showed in a simulated fleet that group 0 drops those settings, and did not run it on the real programs.

**Cause.** Group 0 keeps 32 earlier settings, and makes room by dropping the oldest. Whoever can change a chain can so hide its backlog.

**Tried, and undone.** With 32 waiting, we refused an operator's change or new key, but for one that takes a tap away, since the verifier may be waiting for that tap. That kept the settings.
But `Commands.HistoryIsBounded`, `Commands.H706_*` and the fault test `TwoGateways.ConcurrentChanges*` make more changes than that with no verifier that catches up. They need one first. A higher limit would only move the bug.

**Fix.** Group 0 keeps 128, or at least 32 if they are over 256 KiB. With so many waiting it refuses an operator's change or new key, until the verifier has caught up or the taps have let the oldest logs go.
Those tests stay under that. A change that only takes taps away is never refused, nor are a removal, a node's new address and the cluster's own keys. Those have as much again of room, and past that the oldest still goes.

**Cost.** That refusal, for 11 minutes at most. A record can be eight times as large.

**Test.** `AChange.N2881_*` failed with room for only 32. `Commands.N2881_*` was not run without the refusal. They replace the test that was expected to fail.
Of 240 fresh seeds of two `NetworkFaults` tests (from 770000), ten failed before and five after. Two of the five that it mended had numbered a block twice.
Of the five that are left we read three. Each was an injection some seconds after an instance had joined at that place.

**Review of the tests,** by a second model. The new tests assert what the old one did, that version 1 stays, and that a backlog of 100 changes has no gap. The simulator's bursts keep their bound of 32, so no seed has moved.
What is left needs over 128 of the cluster's own changes to one chain, beside as many of the operator's, in one backlog of under 11 minutes.
