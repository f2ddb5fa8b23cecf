# N555: a firewall can send a dropped packet's payload to any host in an ICMP error

Status: fixed

**Found by.** A tester (a model), on the real programs. The fix of [N407](N407-stateless-nat-translates-third-host.md) caused it.

**How it showed.** A function with `nat` and `reject` translates nothing. Its errors go to a third host, and quote that host as the sender. All blocks are clean.

**Cause.** An error about a connection with no translation yet could name any sender, and bound no later packet.

**Fix.** It may name another sender only if packets of that connection have left so. N407 is open again for a connection's first packet.

**Test.** `tests/bugs/verdicts/error_to_stranger_reads_clean.py`.

**Cost.** That part of N407.
