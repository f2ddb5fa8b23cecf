# N4751: At thousands of packets a second, an honest function with `normalize` can be accused of altering or adding a few packets, above all if it also rejects.

Status: open
Class: WRONG

**Found by.** A tester (a model), in simulated time. It ran the stories of `SeededPermissions` at 11,000 packets/s in place of 400. We did not run them on ee3e5331.

**How it showed.** With `normalize` and `reject`, no fault and no deed, 3 of 6 stories of 8 s had two or three findings of `modify` at the firewall. All three had a delay of 150 ms in the function, and the three others 5 ms or less.
The two findings that we read were on the server's side of new TCP connections, so they are probably resets for blocked SYNs. With `normalize` alone 5 such stories had none.

With a tap's restart and crashes added, over ten stories had a false `modify` or `inject` there, each with `normalize`, and some without `reject`. One named fragments. None of 131 stories without `normalize` had one.

**Cause.** Not traced. Two stories gave the same findings with the sieve off. We suspect the witness's ties, since many blocks near the findings read `unchecked_change` or `no_evidence`. It is not ruled out that the test's firewall breaks a rule at this rate.

**Test.** `SeededStories.Open_N4751_ABusySlowNormalizerThatRejectsGetsNoFinding`.
