# N963: a switch on a tap's own server can inject past a point

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A virtual switch added 50 datagrams on the last link. The receiver got them all. The blocks of that time read clean, with no finding. Sent plainly, all 50 are told as `inject`.

**Cause.** A point is a tc filter, and Linux has ways round those. Both need privilege in a network namespace of the tap's own kernel. Nothing in a frame's bytes does it, so a link on another machine cannot.

- At `rx`: an `ifb` device flags each frame that it gives back (`tc_skip_classify`), and the next tc action clears the flag. If nftables fed the device, no action follows.
  The flag crosses a veth pair, and the receiving end skips its packet sockets, tc and netfilter's ingress hook. The switch needs only its own namespace.
  Virtual switches between taps are not trusted, so this breaks a promise.
- At `tx`: a packet socket with `PACKET_QDISC_BYPASS` hands frames straight to the driver. The switch needs `CAP_NET_RAW` in the tap's namespace.
  Its frames enter behind the point, that is after the exit or on a witness's trusted link. But a switch in user space has just that privilege, so this form is kept as a bug too.

**Fix.** [The audit](../auditing-points.md) makes that time `tap_blind`, and health fails.

**Test.** `tests/bugs/kernel/link_injects_past_a_point.py`, with `--bypass` and plain. The plain one is skipped on a kernel that clears the flag. Also `AuditTest`.
