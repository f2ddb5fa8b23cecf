# N953: in capture files, a packet that a firewall blocked is taken for a later NAT's output

Status: fixed

**Found by.** A tester (a model), on the real program. [N820](N820-nat-port-of-a-later-lookalike.md)'s fix caused the unknown block.

**How it showed.** An honest firewall blocked a datagram, and let a lookalike go on through an honest NAT. If they were 0.3 ms apart, `verify` reported a `drop` and a `reroute`. If 50 ms, a block was unknown.

**Cause.** Every packet of the entry counts as inside each function, so that one which went round a witness is still tied. The blocked one was thus a rival, and came first.

**Fix.** A packet that neither end of the link to the NAT saw counts as stale: it is chosen only if nothing in reach fits. It does not start the clock either. This does not apply if both captures say that they lost packets.
What remains, mostly beside a clock step or a stall, is in [N840](N840-nat-among-lookalikes-remains.md).

**Test.** `tests/bugs/captures/nat_tied_to_blocked_lookalike.py`, plain and with `--apart`.

**Cost.** Some redirects that stood among false findings are now only unknown.
