# F80: Before Linux 6.6 a tap's first attachment drops packets, and other tenants' chains read drop.

Status: open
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

So whoever adds the qdisc to a running interface loses those packets, and to refuse the point would only leave the same step to the operator. The packets are really lost, so `drop` is the right verdict.
The guide says to add `clsact` as the interface is made, which loses nothing.

**Test.** `WatcherTest.Open_F80_TheFirstAttachmentLosesNoPacket`, which is expected to fail in `make test-kernel`: 100 first attachments to a veth that sends without a pause. Adding `clsact` lost packets in 44 of 60.

**Review.** A model that wrote none of it read `qdisc_graft` in that source, and agrees that this is a limit before Linux 6.6.

**Reopened.** This entry was "a tap's first attachment to an interface without `clsact` drops what it is sending, and other chains read `drop`", with the status "limit". A model that reviewed 27175e74 found this left, in its own words and figures: Before Linux 6.6 a tap's first attachment drops packets, and other tenants' chains read `drop`. **Fixable.** Refuse a point on a running interface without `clsact` unless the operator forces it. Linux forces the loss only on whoever adds the qdisc, and promise 4 forbids that ChainWitness's own losses read as tampering.

**Not done.** To refuse the point would leave a guest unwatched on Debian 12 after each restart that makes its interface anew, until the operator adds `clsact`, which loses the same packets. A hook that adds it as the interface is made must come first.
