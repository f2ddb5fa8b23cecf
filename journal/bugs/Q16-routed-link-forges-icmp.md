# Q16: A routed link's forged echoes, redirects, advertisements and refusals got no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** 0 of 25 forged echoes, redirects, errors and router advertisements were told.

**Cause.** `Attribution::excuse_by_name` excused every extra ICMP packet on a routed link, since no log had its type or quote.

**Fix.** The tap marks an answer with the connection that it is about. One lost packet of that connection excuses one answer, and any other is an `inject`; see [the marks](../marking-frames.md). Advertisements and redirects are told as minor, since stock routers send them. Other ICMP is an ordinary `inject`.

**Cost.** A forged answer is told 4.5 s late. A router's own pings to the tenant are now findings.

On a chain that watches only one direction, an honest router answers packets that no tap has seen, and a forgery leaves the same logs. So there an answer with no loss is minor, and a "time exceeded" about UDP or ICMP on a routed link is only `unchecked_change`, which is open as [N8250](N8250-forged-expiry-of-a-probe.md).
The brief gives honest traffic no finding, and [V105](V105-flood-cap-passes-excuses-by.md)'s script is such a traceroute. With `back` points all are told in full. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.Q16_*` and `MarkedAnswers.Q16_*`, in simulated time. `tests/bugs/core/routed_link_forges_icmp_untold.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
