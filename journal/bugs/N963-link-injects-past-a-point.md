# N963: a switch on a tap's own server can inject past a point

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A virtual switch added 50 datagrams on the last link. The receiver got them all. The blocks of that time read clean, with no finding. Sent plainly, all 50 are told as `inject`.

**Cause.** A point is a tc filter, and Linux has ways round those. Both need privilege in a network namespace of the tap's own kernel. Nothing in a frame's bytes does it, so a link on another machine cannot.

- At `rx`: an `ifb` device flags each frame that it gives back (`tc_skip_classify`), and the next tc action clears the flag. If nftables fed the device, no action follows.
  The flag crosses a veth pair, and the receiving end skips its packet sockets, tc and netfilter's ingress hook. The switch needs only its own namespace.
  Virtual switches between taps are not trusted, so this breaks a promise.
- At `tx`: a packet socket with `PACKET_QDISC_BYPASS` hands frames straight to the driver. The switch needs `CAP_NET_RAW` in the tap's namespace.
  Its frames enter behind the point, that is after the exit or on a witness's trusted link. But a switch in user space has just that privilege, so this form is kept as a bug too.

**Fix.** None. A developer (a model) tried other observers on a veth pair, with 50 frames each time:

| Frames | A tc action counts | A packet socket | The interface's counter |
|---|---|---|---|
| Plain | 50 | 50 | 50 |
| Merged, of 10 datagrams each | 500 | 50 | 50 |
| Through `ifb`, by nftables | 0 | 0 | 50 |
| The same, then through a tc action of the sender's | 50 | 50 | 50 |

- A packet socket is as blind as the filter.
- An action at the sender clears the flag, but that end is the switch's own.
- The counter shows the frames, but not whose they are. It also counts what XDP or an earlier filter takes, what still waits to be received, and what GRO merges.
  Doubting every surplus would cost honest chains their clean verdicts. That is reasoned, and was not built.
- Generic XDP runs before the flag is tested, but an interface has one such program, and it costs the interface its offloads.
- Programs on the tracepoints `netif_receive_skb` and `net_dev_start_xmit` should see both forms, and are the likeliest fix. They would run for every frame of the server,
  and no Linux 6.1 was at hand to try a new kind of program on.

The flag does not hide a frame from a `tx` point. So an exit that watches `tx`, in a namespace where no switch can open a packet socket, is safe from both forms.

**Test.** `tests/bugs/kernel/link_injects_past_a_point.py`, plain and with `--bypass`. Both are expected to fail.
The plain one first tries whether this kernel lets the flag cross a veth pair, and is skipped if not.
