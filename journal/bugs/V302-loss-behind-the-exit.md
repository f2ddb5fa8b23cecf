# V302: A short queue behind the exit loses packets to the holds for ever, and all reads clean.

Status: limit
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** A `tbf` of 2,500 bytes just behind the exit lost 841 datagrams in 30 s, and none with `carries = "none"`.

**Cause.** Holds are shortened only for packets that are missing between taps.

**Fix.** None; the manual states it.

**Proof.** A MAC in the timing needs some packets to leave closer together than they came ([N2323](N2323-release-overflows-short-shaper.md)). Take two paths that are the same up to the exit's point. Behind it one is free, and the other has a policer of just the flow's rate. Every tap logs the same on both. So a tagger holds on both or on neither: it loses packets on the second, or has no clean block on the first. The verdicts are right, since the chain has delivered those packets.
That does not cover a qdisc on the exit's own interface, whose length an exit could report. That was not built, and is open as [N8150](N8150-qdisc-on-the-exits-own-interface.md).

**Review of the proof,** by a second model. It holds for a queue that no node can see. The reservation is N8150, which is where a guest's inbound limit usually is.

**Test.** `tests/bugs/plane/loss_behind_the_exit_never_ends.py` first asked that the losses end. It now checks that no more are lost than were held, that none is overtaken, and that no link is accused. It passed its one run in this form, and has no mark.
The second model found the bound loose: 3.6 times its run's loss would pass, and nothing checks which packets were lost. That is still so.
