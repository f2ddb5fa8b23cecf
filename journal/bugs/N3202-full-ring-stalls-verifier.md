# N3202: After a paused witness has filled its ring, the verifier cannot catch up on a chain of 10,000 packets/s, so tampering between healthy taps gets no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** Promise 4 lets a tap's trouble excuse only its own time, and what it can explain. On a chain of 20,000 packets/s the last witness was paused from 1 to 21 s.
None of 20 drops on `tagger>fw` from 25 to 29 s got a finding (2 runs of 2). They read `tap_blind` at every tap. If the witness was cut off instead, which leaves the same backlog, all were told (1 run). 518afbab has it too (1 run).
At 30,000 packets/s the verifier logged `cannot catch up`, and drops on that link were untold from 11 s until 10 s after the pause (3 runs of 3). A pause of 30 s at 10,000 packets/s did the same (1 run).
Other work shared the cores, but in the run that we watched the verifier's side threads had a whole core between them. It worked off 30 s of backlog at 50,000 packets/s with no gap (2 runs).
At the typical server's 4,200 packets/s a pause of 54 s ended in a skip too (2 runs of 2, among four clusters), which hid drops on that link in one.
A paused tagger, and a killed witness or exit, also ended in a skip with five such clusters on five cores (1 run each). With two clusters the killed witness did not (1 run).
[N2964](N2964-starved-chain-skips-a-pause-as-blind.md) may be this bug. It needs no starved server, and it hides deeds.

**Cause.** Each packet that passed unlogged stays in `Teller::untold_` for 3 s, and each tick walks all of those several times.
`perf` showed `Fates::origin`, `Teller::tell`, `told_through` and `free_counts` on top. So the cost grows with the square of the rate, and `CatchUp` gives the backlog up after 10 s.

**Rule.** Once 512 halves wait to be told, one that a gap's count can pay for takes that count at once, and is forgotten. One that shows a sign of a deed still waits: it has a clue, a twin far from any gap, or is foreign to the function above.
The count is spent as before, so the gap excuses no more. A paid half can no longer be told together with its twin. That was already so past 4,096 excused halves. [The design](../slices.md).

**Test.** `BusyGap.N3202_ItsPacketsDoNotWaitToBeExcused`, which fails without the rule, and `N3202_ItExcusesNoMoreThanItsCount`. `Histories.SiftedAsIfBusy` pays at once in half its histories.
They replace the tester's script, which then told 20 of 20 drops on the real programs (1 run).

**Tried earlier,** by a developer (a model), on a machine whose load was 60 to 95. Neither was kept.

- Less work for each waiting packet: no count of a flood that gaps can pay for, no saving of a core that is too large, and fewer look-ups in `Teller::tell`. The first two had 19 and 25% of the samples. The script still told no drop, and the rest of the profile is flat.
- No skip while the tap's loss is over and the chain, at its pace, will be past it in 60 s. The shedder then cut the chain instead, in two runs. In a third, with no limit to the shedder's patience, the verdicts were over 40 s late and the chain skipped all the same. That is worse.

We had guessed that a real fix must count the packets beside a gap by the run. It need not: they are still counted one by one, and the cost is linear.
