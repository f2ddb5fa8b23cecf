# Calm polls

A developer (a model) did this on a shared machine of 32 EPYC cores, at a load of 50 to 120. Compare figures only within a row. The old programs are 7faf5dfb's.

## The problem

A typical server's verifier took 0.035 cores of the 0.05 that the whole server should take ([a-typical-server.md](a-typical-server.md), not our runs). Any chain of 40 packets/s was polled every 80 ms once its verdicts trailed by 750 ms,
and with few chains every second such poll became a sweep of all 22 taps. Each poll also ends a run at eight points of every active chain, and has the chain worked with cold caches. So the polls led the cost of a busy server's 480 chains too.

The floor is one sweep for each beat of 720 ms.

## What a verdict waits for

**We guessed that it waits for its MAC,** which is carried 0.2 to 0.4 s after the round. It mostly waits for the firewall. One packet in 100 is blocked, so nearly every round has one near its end.
That is decided 400 ms after it is overtaken, and only runs date the packets. So the wait is the rest of its own run, all of the next, 400 ms and a tick: up to 0.95 s with runs of 250 ms.
A round's oldest block has by then waited 0.82 s for the round to end. The frequent polls had hidden this, by keeping runs short.

## Options

`bench neighbours --simulated-seconds 15`, with 20 servers in the first two rows and 30 in the others. Its ledger takes no time.

| | Timely coverage | Busy chains' delay: median; p99; p99.9 | Polls a second |
|---|---|---|---|
| Before | 100% | 704; 1,294 ms | About 140 messages, in a study's real run |
| Always sweep every 480 ms, and poll a chain that is 1.45 s behind | 99.97% | 970; 1,802 | Not counted |
| Only while calm, and witnesses cut runs at 60 ms | 100% | 729; 1,466; 1,613 | 41 |
| The same, at 1.35 s and 90 ms | 100% | 729; 1,449; 1,531 | 42 |
| Cutting only while pulls are seldom, and with the leaner plans of that day | 100% | 729; 1,449; 1,572 | 47 |
| The same, with no cuts | 99.998% | 958; 1,531; 1,753 | 49 |
| **With cuts, and a share may wait 0.6 s** | 100% | 729; 1,449; 1,564 | 46 |

**Always sweeping seldom lost.** A chain that carries only its own MAC has rounds of up to 1.5 s, and its tagger steers by the reports. Such chains fell 2.2 and 2.4 s behind, a proof that holds lose packets took 40 spells and not 24,
and a guest lost blocks when its carrier was jammed. Twenty of the first 750 tests failed. The commit "Be calm whether or not folded MACs are confirmed" has that design in short, and the next takes it back.

**So calm is earned.** The `FoldBoard` says whether folded MACs are being confirmed on time, and any chain that needs sweeps ends the calm for 2 s. Otherwise the schedule is the old one, to the millisecond.
A share could at first wait 0.4 s. The leaner plans take that long, so honest servers kept leaving the calm, and `Folding/TamperedGuest` failed by 35 ms in two of four kinds. Longer cutting and fewer alerts did not mend that, and 0.6 s did.
While calm, reports go to the tagger at once, since the next poll may be far off.

**Short runs are the witness's job.** Polls could cut them, but would take three more a beat for each chain with an old block. After a kept packet the witness ends two runs at 90 ms, which costs no message.
Cutting always was tried first. It gave a blocked packet that is led round only about 0.5 s to turn up before its block is judged, where a test's story needs 0.6 s. So it cuts only while packets wait over 300 ms for a pull.

That test, `ABlockThatIsStillOpen.*`, does not show what its name says. With cut runs we moved its packet to a block that stayed open for over 0.7 s, and the block was vouched for all the same.
The core vouches at the stated limit, as [K3](bugs/K3-blocked-packet-turns-up-late.md) says in the end, and the story passes only because its runs are long.

| Not built | Why |
|---|---|
| Send a sweep's pulls all at once, and take the answers in one wake-up | From reading: a packet in flight then holds back a whole run at the hop above, and one more at each hop above that. So the 4 ms between points stay. Reading answers late would also widen the bounds on each tap's clock. |
| One sweep a beat, timed for the MAC | A round would then be judged at the next beat's sweep, with its oldest block at 1.8 s. The polls to mend that cost about what the sweeps save. |
| All verifiers sweep on the same multiple of 480 ms | Rounds begin on multiples of 120 ms, and a verifier's sweeps fall on one of four by chance. One phase would save a witness about 19 wake-ups a second, and send all of a ledger's writes at once. **We did not measure the two.** |
| Send freshness reports and heartbeats with the sweep | Together they are about six calls a second. |

The ledger's sink also woke 20 times a second to look at any chain that was over 1 s old. It now sleeps until one is nearly behind. And a confirmed fold wakes only the guests that have asked for it. Neither was measured by itself.

## Real programs

`bench cluster --attach kernel --rate 16800 --chains 27 --servers 4 --ledgers 1 --replicas 1 --seconds 10` on four cores, in turns, for one server. The new programs also have other work of that hour, mostly in the taps.

| | Before | After |
|---|---|---|
| Verifier's cores | 0.038; 0.034 | 0.023; 0.021 |
| Its runs on a core, a second | 385; 306 | 200; 197 |
| Taps' cores, without their programs | 0.056; 0.053 | 0.043; 0.040 |
| Timely coverage | 100; 100% | 99.7; 100% |
| Verdicts within 2 s; wrong ones | All; none | All; none |
| Delay at p99, ms | 1,548; 1,557 | 1,655; 1,663 |
| The slowest, ms | 1,729; 1,720 | 1,753; 1,778 |
| Times that a reader was told that it was behind | 3; 3 | 4; 4 |

The later runs polled at 1.45 s and always cut runs; the final programs were not timed. An age of 1.45 s left readers too little, so it is now 1.35 s. We did not trace the spells of being behind.

## Cold state

The profile of `bench verifier --rate 300000 --seconds 20 --warm-up 4.5` is flat: the core's ticks 27%, the recovery 27%, the sieve 14%, reading answers 8%. Its top lines are first touches of memory. These are three runs side by side, in ns a packet.

| | | |
|---|---|---|
| Before | 1,047; 1,029; 1,230 | |
| Each step first asks for the chain's state, and the core's small lists lie inside their owners | 918; 926; 992 | 13% |
| And calm polls, with the splits and assertions | 612; 705; 683 | 30% more |
| And huge pages (`MALLOC_CONF=thp:always`) | 589; 705; 708 | Nothing, so not kept |

That bench has no sockets, and gave about 1,100 where a real busy server gave 2,700.

**One busy chain did not gain:** 248 ns before and 244 after, against a target of 150. The sieve has 24% of that, checking sums and making traces 18%, dealing and timing packets 16%, checkpoints 11% (most of it deflating names), and the counting of blocked packets 9%.
No part is large enough to close the gap. Chains with selectors or a way back still get a sighting for each packet, and junk is still counted at every hop.
