# N8250: On a one-way chain, a routed link may forge "time exceeded" about UDP or ICMP with no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** It is what [Q16](Q16-routed-link-forges-icmp.md) and [N8076](N8076-forged-time-exceeded-kills-connects.md) leave. Each such error is only `unchecked_change`, and may carry 500 bytes of the link's own. 0.7.0 hides it too.

**Cause.** A traceroute from the far side leaves the same logs, and honest traffic is to have no finding.

**Tried.** Errors about other protocols are now minor findings. These could be too, at the price of one for each honest traceroute. With `back` points all are told in full.

**Test.** `MarkedAnswers.Open_N8250_*`, in simulated time, is expected to fail.
