# F88: An export of an erased period was valid, with "0 tampered" and no note

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** Retention erased a tampered period. Later restarts left records whose times reached back into it, and the note
went away.

**Cause.** The gateway guessed: it called a period expired only if its first verdict was the oldest in the list. Times are not in
the list's order, so the guess failed. Other reads erred the other way, and said `expired` of any read that began at the list's
start.

**Fix.** A chain's head keeps `expired_until`, the latest time of anything erased. One rule, in `src/ledger/period.h`, says
whether a period reaches that, for exports, verdicts, incidents and flows. `lost_until` does the same for a restore, whose record
a filter by flow or verdict used to hide: answers now say `lost`.

**Test.** `Claims.ExpiryIsToldOfEveryPeriodThatItTouchesAndOfNoOther`, `Claims.ARestoresLossIsToldWhateverTheFilter`.

**Cost.** A store from an older program says `expired` of every period until it next erases a window, and does not say `lost` of
its earlier restores, though their records stay. Only `since` is held against these times, so a period that ended before a
restore's loss also says `lost`. An old export that lacks its note cannot be given one.
