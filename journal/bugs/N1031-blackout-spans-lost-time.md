# N1031: a false blackout spans a time whose verdicts were lost

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** "fw let none of 26 packets through in 39s", while it passed 3,200. Their verdicts were lost to a verifier's outage and a tagger's restart, or to a restore.

**Cause.** The fix of [N892](N892-blackout-of-bursts-untold.md) took a pause in the list for a pause in the traffic.

**Fix.** That fix is undone.

**Test.** `tests/bugs/clients/blackout_spans_lost_time.py`.

**Cost.** N892 is open again. By the code, a loss of under 30 s can still be spanned; that was not tried.
