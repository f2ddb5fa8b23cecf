# F80: Before Linux 6.6 a tap's first attachment drops packets, and other tenants' chains read drop.

Status: fixed
Class: HARM

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** A chain that only crossed the interface lost packets when another got a point there.

**Cause.** `qdisc_graft` stops a device that is up for any new qdisc, `clsact` too, and a stopped device discards what it is given.

**Fix,** from Linux 6.6. A tap [attaches by tcx](../attaching-by-tcx.md) and never adds the qdisc.

**Before 6.6, Linux offers no way.** Read in Debian's 6.1.197.

- A program can hold a frame, or have a copy of it cut, only as a tc filter. `sch_handle_ingress` and `sch_handle_egress` (net/core/dev.c) run filters only from
  `dev->miniq_ingress` and `miniq_egress`, which only the `ingress` and `clsact` qdiscs set (net/sched/sch_ingress.c).
- Those, and any root qdisc that could take filters, are installed only by `qdisc_graft` (net/sched/sch_api.c). At line 1109 it calls `dev_deactivate` for every device that is up, for an ingress qdisc too.
  That gives each send queue `noop_qdisc`, which drops what it is given, until `dev_activate`.
- XDP sees nothing that is sent. Netfilter has no BPF hook before 6.4. A packet socket cannot hold a frame, and its filter may not call the helpers that tell how one will be cut.

So whoever adds the qdisc to a running interface loses those packets: in 44 of 60 tries on a veth that sends without a pause.

**Rule,** before 6.6. A tap adds `clsact` only to an interface that is down or has no carrier. At any other the point is blind, `status` names the tap, and its `/healthz` gives the `tc` command. It attaches as soon as the qdisc is there.
That is an install step on Debian 12. A node's `add_clsact = true` skips it, and accepts the loss. The tagger's own devices carry nothing yet, and are exempt.

**What lost.** We first called this a limit, since refusing only leaves the step to the operator. A reviewing model objected that the loss is then ChainWitness's own, and reads as tampering. The operator can take the step as the interface is made, which loses nothing.

A carrier that comes in the microseconds between the tap's question and its adding the qdisc can still lose a frame.

**Test.** `WatcherTest.F80_*`, in `make test-kernel`. The first was expected to fail there before.
