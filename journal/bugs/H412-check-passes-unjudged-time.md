# H412: Just after chain apply, chain check says that no mistake was seen while a function sends packets that it may not.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** A check of 2 s saw 588 packets go in and 628 come out, and said that no mistake was seen.

**Cause.** It ignored all verdicts of unknown contents but `late_or_injected`.

**Fix.** Any such verdict makes it watch again, for up to 20 s in all. If they go on, it gives `not_judged`.

**Cost.** A check just after a change takes some seconds longer.

**Test.** `DiagnosisTest.H412_*`.

**Ran.** The tester's script: the first check names `may_send`.
