# N705: one restart of a far witness lets a link replay a quiet chain's keepalives, with no finding, for good

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A chain carried only keepalives of one a second. 35 s after the last witness's restart, the first link replayed some 0.85 s late. About half were `identical_copies` strays.

**Cause.** Blindness anywhere below a hop gave its streams copies to spare, and with no other traffic nothing ever shows them in step. Each new copy also renewed their number.

**Fix.** Only a hop's own two taps can miscount its copies. Blindness further down makes it look at their order again, and gives no spares, as a tagger's restart already did. And the number is renewed only once,
3 s after the blindness. Never renewing it accused two more slow hops in 3,000 stories.

Beside the tap that restarted, a lone stream still has 3 s worth of replays excused in all: see [K31](K31-deed-in-a-stream-untold.md).

**Test.** `StreamTiming.ARestartFurtherDownExcusesNoLaterReplay` and `StreamTiming.ARestartBesideAHopExcusesOnlyWhatThatCouldHold`.

**Cost.** One story of 3,000, with a hop of 1 s, a new key and a new verifier, now has its reroute told twice.
