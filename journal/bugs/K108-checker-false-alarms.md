# K108: the live checker raises false alarms, and keeps no record of the lab's deeds to trace them by

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** For packets that passed a full tagger's ring, the lab's own injections, packets over 10 s old, and a shared tag across a new key.

**Judgement.** The first is confirmed: promise 8 asks only for an `unverifiable` record, and the checker calls those packets skipped. The others were
not tried, and none is mended.

**Test.** `CheckerTest.Open_K108_TakesARecordForWhatPassedTheTaggerUnlogged`.
