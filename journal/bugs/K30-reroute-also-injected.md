# K30: once, while taps were paused, a rerouted packet was also told as an `inject` in an older block

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `lab/overload.py pause` with `--tamper 0.001`, before the verifier's rewrite.

**Cause.** Unknown.

**Fix.** It has not been seen since, which does not show that it is gone.

**Test.** None: we know no way to make it show.

**Cost.** None.
