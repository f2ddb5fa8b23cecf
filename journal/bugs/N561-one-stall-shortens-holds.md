# N561: one late wake-up shortened every hold for minutes, and noisy paths lost coverage

Status: fixed

**Found by.** A tester (a model), trying [K78](K78-inline-delay-past-max.md)'s fix. No release had it.

**How it showed.** With 120 packets/s and 1.8 ms of jitter, 10 to 63% of honest packets read clean, against 89 to 97% before. A busy machine was enough.

**Cause.** Holds left room for the worst of up to 4,096 wake-ups. One that was 1 ms late cut them from 2.9 to 2 ms, for all of the tagger's chains. The fix's cost had been simulated without such jitter.

**Fix.** That fix is undone. The tester's script then gave 88 and 89%. A higher quantile was not tried: wherever it would leave more room, it shortens the holds that such a path needs.

**Test.** `SparseEntryTapTest.OneStallDoesNotShortenLaterHolds`.

**Cost.** The part of K78 that had been mended is open again.
