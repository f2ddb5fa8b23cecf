# N5306: Just after a reload, a tap may doubt an interface whose name another port has had.

Status: open
Class: CAUTIOUS

**Found by.** `bench cloud --seed 8`, once in seven reloads of that bench.

**How it showed.** Both taps went on with their logs. Half a second later each said that an interface "may be its own, with a new name or address", and about 2 s of the chain read `tap_blind`.

In a later run with that seed they said so during the handover, and went on with no log. Two deeds fell into that gap.

**Cause.** Not traced. By reading, `Bindings` takes a row that comes with the cluster's first answer for one whose guest may have come long ago. `Watcher::inherit` does not tell it that the predecessor had the rows confirmed.

**Test.** None yet.
