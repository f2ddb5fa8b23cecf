# N1564: under load, a handoff changes a finding's other readings or its block

Status: not a bug
Class: CAUTIOUS

**Found by.** CI, and a developer (a model).

**How it showed.** `Failover.VerdictsSurviveACrashAndADisturbedMove` failed in 17 of 25 copies that ran at once on three cores, and now and then in the suite.

**Cause.** Not the checkpoint. A new owner's bounds were 20 to 47 ms wide where the old one's were under 1 ms, and five answers turned on that width.

| What changed | Why | Now |
|---|---|---|
| A `drop` gained `or modify` | An extra packet came out 20 ms before the drop. Narrow bounds ruled it out (`last_stranger - half.from` was -20 ms), and wide ones did not (+23 ms). | Any within 3 s before counts, so the order of two close halves is not asked. |
| A `reroute` gained `or inject` | The 600 ms wait for a detour raced the packet's limit, which came after 500 to 640 ms. | A packet that has been overtaken waits for its limit. |
| An `inject` gained `or modify` | A drop entered 19 ms after the end of the extra packet's run. Only wide bounds made the extra one wait for it. | It waits for all that entered within the clocks' stated error, 100 ms. |
| An `inject` went to another block, or a stray | Its block was found by time, and with an `or` it had none. | The packet that came out before it says which block: that is log order. Another connection's drop makes no stray. |
| Strays changed order | One overtook another that waited for a tap to name it. | It waits. |

The first two took failures from 17 of 25 to 8, the last two to 6 of 50, and the third to none of 100.

**What was tried.** Counting an added reading as marginal: a reviewer (a model) refused that. Comparing with no clocks at all: logs can show that an exit followed an entry, but never that it
preceded one, so every rule that leaves a reading out needs a clock, and so has an edge. The edges now lie where the reading is impossible for every owner, and matter only to a hop's first such packet in 3 s.
So two clusters that read the same logs can still differ by listing an impossible reading, and in which strays share a verdict. Neither is a wrong answer, and one cluster tells each finding once.

**The edge that made the test unsteady.** Of 120 copies, 20 at once on three cores, 2 failed, and both alike: a lone `inject` gained `or modify`. By reading, its hop's last missing packet was just 3 s old, and the clocks chose.
An extra packet now looks back 30 s, which is right too, since a lost packet may turn up for that long. Since then 0 of 180 loaded copies have failed. At the old rate so few would also all pass about one time in six.
The test now prints the findings that differ.

**What is left.** That edge now lies at 30 s, beyond the test's 5 s, but a real handoff can meet it. By reading, a `drop` still has its own at 3 s after an extra packet, which the test could meet. No captured run has.
A second model agreed to the class: a reading is added, and the true deed is listed either way.

**Test.** That one, unchanged. It is not marked as open, since it nearly always passes.

**Proposed as not a bug.** A developer (a model) argues that no promise is broken. Promise 7 asks that a move report no block twice and skip none, and promise 5 that a saved verdict never change.
One cluster judges each finding once, so no reader sees two lists. They differ only between two clusters that read the same logs, and only by a reading that is impossible: the edge lies 3 s or 30 s from
where it is possible, and the clocks differ by 0.1 s. Nor can the edge be removed. Whether an extra packet left before another entered is a question about two taps' clocks, which each owner measures anew.
A rule that sometimes omits the reading has a threshold, and some logs lie on it. Only listing `or modify` on every drop and injection has none. We weighed moving the drop's edge to 30 s too, and did not: it would blur 27 s of honest drops only to steady a test.

**Review,** by a second model. What is left is no bug. Under either owner the deed is told once, with its true kind and hop, and no saved verdict changes. Promises 2, 5 and 7 ask no more.
