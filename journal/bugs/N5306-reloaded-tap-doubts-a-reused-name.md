# N5306: Just after a reload, a tap may doubt an interface that shows an absent port's guest.

Status: fixed
Class: CAUTIOUS

**Found by.** `bench cloud --seed 8`, in three of its runs.

**How it showed.** Both taps said that an interface "may be its own, with a new name or address", during the handover or just after. They then went on with no log, or about 2 s of the chain read `tap_blind`.

**Cause.** We first blamed a reused name. But the interface was the migrating guest's other one, which the bench has in the same namespace. A new process took itself to have a gap in its news, and so searched all interfaces for each absent port.
It did the same for a row that came with the cluster's first answer. A migration that begins during a reload always has such a row, since its `put` waits for the new process.

**Rule.** A reload is no gap. The old process had all news until the new one listened, and says for which ports it knows of no candidate. Those need no search, and nor does a later row. Every other port is searched for as before, once the old process has spoken.

**Test.** `PortsTest.N5306_*`.
