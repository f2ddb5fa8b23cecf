# N2881: Over 32 changes within one backlog push the oldest settings out, and the logs of those are never judged.

Status: open
Class: CLEAN

**Found by.** A model, as a lead. A developer (a model) showed in a simulated fleet that group 0 drops those settings, and did not run it on the real programs.

**Cause.** Group 0 keeps 32 earlier settings, and makes room by dropping the oldest. Whoever can change a chain can so hide its backlog.

**Tried, and undone.** With 32 waiting, we refused an operator's change or new key, but for one that takes a tap away, since the verifier may be waiting for that tap. That kept the settings.
But `Commands.HistoryIsBounded`, `Commands.H706_*` and the fault test `TwoGateways.ConcurrentChanges*` make more changes than that with no verifier that catches up. They need one first. A higher limit would only move the bug.

**Test.** `Earlier.Open_N2881_*`.
