# H216: Findings beside a selective function name it, though the packet must not cross it.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** with a TCP-only proxy after the firewall, a UDP bypass is `reroute fw,proxy`, and a UDP injection is at `proxy>ips`. Five of the ten findings lack the truth under `or` too.

**Cause.** A finding did not carry its packet's marks, so its place was named as if every function selected it.

**Fix.** It carries the envelope, and only functions that select the packet are named.

**Test.** `Selectors.H216_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
