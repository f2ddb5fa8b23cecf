# N1030: a blackout is blamed on a function that had blocked an earlier scan

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** `fw` blocked a short scan. 33 s later it passed 500 packets, which `ips` blocked. The blackout named `fw`.

**Cause.** The fix of [N892](N892-blackout-of-bursts-untold.md) let a withheld blackout, and the function that it names, outlive a pause.

**Fix.** That fix is undone.

**Test.** `tests/bugs/clients/blackout_blames_earlier_blocker.py`.

**Cost.** N892 is open again.
