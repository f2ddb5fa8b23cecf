# N8076: On a one-way chain, a routed link's forged "time exceeded" aborted connects with no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Five of five connects failed at once, and only `unchecked_change` was told. 0.7.0 hid it too.

**Cause.** [Q16](Q16-routed-link-forges-icmp.md)'s fix doubted that error there, in the belief that it changes nothing at its receiver. But Linux ends a connect on it.

**Fix.** Only an error that quotes UDP or ICMP is marked as an expiry. Any other is a minor `inject` there, like the other errors. [N8250](N8250-forged-expiry-of-a-probe.md) has the rest.

**Cost.** A traceroute by TCP from the far side of such a chain is a minor finding.

**Test.** `Marks.N8076_*`, in simulated time. `tests/bugs/field/forged_time_exceeded_kills_connects.py` shows it on the real programs. It has no mark, since it has not been run 20 times under load.
