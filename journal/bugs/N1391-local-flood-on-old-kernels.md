# N1391: Before Linux 6.5, a hold is one more rare occasion on which a local flood that outranks `ksoftirqd`, and passes no `tx` point, can overflow its backlog.

Status: limit
Class: LOSS

**Found by.** A developer (a model), on Linux 6.1 under emulation. A reviewer (a model) filed it, and ran nothing there.

**How it showed.** A flood of 10,000 packets under many spells lost 188 to 3,868 in some runs, each time what the backlog had dropped ([holding-in-the-kernel.md](../holding-in-the-kernel.md)).

**Cause.** That kernel leaves all receiving to `ksoftirqd` once it has been woken, and a long release is one way to wake it.

**What was tried** by a developer (a model), on 6.1.197 under QEMU with the default backlog of 1,000. One thread sent 10,000 datagrams over a veth, with no pacing.
With the sender at the usual priority nothing was lost in 24 runs in which nearly every packet was held, half of them while the emulator was stopped for 0.3 s twice a second.
With the sender at nice -20, so that `ksoftirqd` waits:

| On the veth | Lost, by run |
|---|---|
| Nothing | 0, 0, 0, 0 |
| A tagger that holds nothing | 0, 0, 0, 0 |
| A tagger that holds nearly all | 8,766; 6,631; 5,213; 7,984; 7,621 |
| The same, and the process looks for saturated CPUs | 7,320; 8,896; 7,557; 6,932; 7,887 |
| A tagger with spells of 3 ms | 7,751; 1,709; 0; 0; 7,998 |
| No ChainWitness; `tbf` on the sender's side | 0, 0, 0 |
| No ChainWitness; an ordinary ingress shaper (`ifb` and `tbf`) | 6,402; 7,678; 0; 0; 6,996 |
| A tagger that holds nearly all, and `ksoftirqd` is a real-time thread | 0, 0, 0, 0, 0 |

So **the hold is the cause**, as any other queue can be that a timer empties in a burst. We had guessed that the flood alone would do it.

**Why Linux 6.1 offers no way.**

1. The MAC is in the timing, so some frames must wait and then go on. Their sender has returned by then, so they go on in a softirq. From a process they would be lost when it dies, as they were.
2. `__do_softirq` wakes `ksoftirqd` if work is still pending after 2 ms, or as soon as any task wants the CPU (kernel/softirq.c). A frame that is let go to a veth always leaves such work, so no size of spell is safe.
3. From then on `do_softirq` does nothing while that thread is runnable (`ksoftirqd_running`, which 6.5 deleted). The scheduler alone says how long that lasts.
4. Meanwhile `enqueue_to_backlog` (net/core/dev.c) drops whatever passes `netdev_max_backlog`, and the sender is not held back. That is before every hook of an `rx` point, so no program of ours runs at all.
5. A spell cannot foresee it. Take two histories that are the same until a spell has begun; in one, the sender then floods and outranks `ksoftirqd`, or the hypervisor stalls that thread and it is charged for the time.
   To be safe in that one, a tagger on 6.1 could hold nothing in either, and no block would ever be clean.

The tagger does what it can: a spell lets go of 512 packets at most, and none begins on a CPU whose backlog is long. The cure is the host's scheduling, which a tap has no privilege to change; the manual gives the command.

**Review.** A model that wrote none of it found step 3 in that source, did not repeat the runs, and agrees that this is a limit before Linux 6.5. It is a close call, since the package could make `ksoftirqd` real-time.
But then any flood would starve every task of that CPU, tenants' machines too. That trades one loss for another, so it must stay the operator's choice.

**Reopened.** This entry was "before Linux 6.5, a local flood whose CPU keeps `ksoftirqd` waiting loses packets after a hold", with the status "limit". A model that reviewed 27175e74 found this left, in its own words and figures: Before Linux 6.5 a hold makes a local flood on a starved CPU lose up to 88% of its packets. **Fixable.** Hold nothing on such a kernel unless `ksoftirqd` is real-time, and say so in `status`: that is the project's own rule for holds. The proof shows only that clean would be lost, and Debian 12 has 6.1.

**Rule.** Before Linux 6.5, no spell begins on a CPU that runs a task of raised priority, or whose runnable tasks and cgroups weigh more than usual ones would. `status` says so.
To hold nothing at all on that kernel would leave Debian 12 with no clean block.

A first rule weighed only the running task's cgroup. A heavy flood still lost 1,735 to 1,904 of 3,000 packets in six runs of six. We take it that `ksoftirqd` received its first frames, and so began a spell.

**What remains.** No tagger can foresee a flood (step 5). One that outranks `ksoftirqd`, and begins on a CPU in the at most `max_delay` that a spell lasts there, can lose what its backlog does not take until that thread runs.
With spells of 0.25 s under emulation, that was 1,612 to 1,900 of 3,000 packets, in six runs of six. The manual gives the cure, which is to make `ksoftirqd` real-time.

**Such a flood is at risk with no hold, too.** We had thought that only a hold could wake `ksoftirqd`. These are floods of 3,000 packets from a cgroup of weight 10,000, on 6.1 under emulation on a busy machine:

| On the veth | Floods that lost packets |
|---|---|
| Nothing | 0 of 25 |
| No ChainWitness; an nftables input chain with connection tracking | 1 of 25 |
| A tagger with no schedule, which holds nothing | 4 of 25 |
| A tagger that would hold nearly all, under the first rule | 6 of 6 |
| The same under this rule; it held none during any flood | 1 of 6 |

It seems that any work in the softirq makes that likelier. So on that kernel the tests assert that nothing is held, and no longer that nothing is lost.

**Cost.** On such a kernel, a chain whose senders are in a heavy cgroup, as a large Kubernetes node's pods may be, can read `timing_noise`. Debian's own slices have the usual weight.

**Test.** `HarmTest.N1391_*` and `CgroupHarmTest.N1391_*`, in `make test-kernel`. They were not run without the rule in their present form.

**Reopened again.** [A second model](../test-reviews-holds-and-last-fixes.md) read this entry when it said `fixed`, under the title "Before Linux 6.5 a hold makes a local flood on a starved CPU lose up to 88% of its packets".
The rule mends a flood that is already running. What remains is the same loss, from the same cause, and has no test. Its rate with spells of 3 ms was not measured under this rule. Step 5 would support a limit, but the requirements list none.

**Step 3 was wrong.** `ksoftirqd_running` has an exception: while a tasklet is pending, all softirqs run at once. So the tagger now [keeps one pending](../prodding-softirqs.md) from the moment at which anything leaves a queue, or a chain's frame finds `ksoftirqd` waiting, until that thread has run.
These are floods of 2,500 packets from a real-time sender, begun just after a frame was held, on 6.1.197 under QEMU on a busy machine. One that loses any mostly loses 1,200 to 1,500.

| Floods that lost packets, of 40 | At a veth's `rx` | At its `tx` |
|---|---|---|
| No ChainWitness (the same case twice) | 12 | 9 |
| Before: a tagger that holds nothing | 14 | 5 |
| Before: spells of 3 ms | 21 | 9 |
| Now: a tagger that holds nothing | 15 | 0 |
| Now: spells of 3 ms | 10 | 0 |

At nice -20, none of 20 floods lost any with spells of 3 ms, before or now, at either point.

**What remains** is Linux's own loss in the first row. It needs a flood that passes no program of ours before the backlog, and `ksoftirqd` woken while no tasklet is pending. A hold can still be the occasion in two moments: as its timer interrupts a run of softirqs,
and between a prod's last lap and the end of that run, or that thread's sleep. Frames that are held then may find the backlog full too. The table cannot tell this from having no holds.

**Proof that some such moment must remain,** by Linux 6.1.197's kernel/softirq.c and net/core/dev.c.

1. A clean block needs a delayed frame. Take a quiet CPU, and a next hop behind a veth. Whoever lets the frame go, it is received in a run of `handle_softirqs` that would not be there without the hold.
2. That run restarts, or is taken up again, for as long as the tagger leaves a tasklet pending. Unless it is to keep the CPU busy for ever, there is a last pass with none, in which its programs have all returned while interrupts are still on.
3. Let an interrupt come just then that raises any other softirq, and wakes a real-time sender. The pass ends with work pending and `need_resched`, so `ksoftirqd` is awake and waits. With no hold the same interrupt finds no run going on, and its softirq is done as it returns: that thread sleeps on.
4. The sender floods a veth whose sending end is not a point. `do_softirq` now does nothing, so no tc program runs on that CPU. Only code on that CPU can raise its tasklet, and the sender outranks the tagger's process. All beyond `netdev_max_backlog` is lost, and in the other history nothing is.
5. The two histories agree in all that the tagger has seen when it holds. So it is safe only if it never holds on such a kernel, and then no block is clean on Debian 12; or if it may change the host's scheduling, which the review above rejected.

**Test.** `CgroupHarmTest.N1391_ARealTimeFloodLosesNothingToASpellsEnd`, in `make test-kernel`, bounds it: nothing is lost at `tx`, nor at `rx` when the release itself wakes `ksoftirqd`. Both failed without the prod. No test can place an interrupt in the moments that are left.

**Review of the proof,** by a second model. Accepted. It found the exception for tasklets, and the wake at `need_resched`, in public copies of kernel/softirq.c. Another CPU can raise only the receiving softirq there, which waits for the same thread.
The only cure left is to hold nothing on Debian 12, whose chains must read clean. The table was not repeated, and no real hardware has run the prod.

**Reopened once more,** since holding nothing is safe, and traffic comes before coverage. The case that was left, a flood at a veth's `rx`, is mended by [N7700](N7700-moving-sender-reordered-on-old-kernels.md)'s rule: nothing is held there unless `ksoftirqd` is real-time.
So `CgroupHarmTest` has only its `tx` cases, and `RxHarmTest.N7700_N1391_*` checks the refusal. Tap devices and `tx` points are still held. What the proof leaves is another's flood on that CPU, which passes no point, in the moments named above. No run has shown that.

**Review of what is left,** by a second model. The proof holds only as a choice between never holding on 6.1 and a small risk. And "another's flood" is too narrow. A container's flood by a veth and a bridge to a `tx` point, which the manual advises, fills the backlog before any hook, and `survey_sent` does not ask where a frame came in.
So the chain's own flood keeps the risk. That is by reading; the model tried N7700's reordering there on 6.1, and saw none in 80 s. It also found `CgroupHarmTest` less strict than it was: a tap device's `rx` is still held on 6.1, and has no flood test of the prod. That case has not been added.
