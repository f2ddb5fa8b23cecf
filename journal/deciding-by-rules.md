# Deciding by rules

`Exposure` and `Accounts` have since been replaced: see [counting-copies.md](counting-copies.md).

This replaces the deciding of [deciding.md](deciding.md), [identical-packets.md](identical-packets.md) and [replays.md](replays.md). Their
backward rebuilding of the chain stays. Their ways of choosing a copy, excusing a loss and cutting a checkpoint are gone.

## The problem

Checks from outside (not our runs) showed that 0.2.0 let a link with no key hide drops, alterations and a bypass, and that one keepalive
a second gave false `clean` and false `tampered` blocks. Each earlier wrong answer had been mended where it showed, so a hop both
matched packets and accused, in many places, and its default was `drop`. In [replays.md](replays.md) the failing seeds stay at four or
five in 20,000 through six batches of fixes. That flat tail was the sign that the structure was at fault.

## Options

| Question | Option | Outcome |
|---|---|---|
| Where to accuse | In each hop, as it matches | 0.2.0. A hop cannot see that the next point was blind, or that the packet turned up below. |
| | **Hops list differences; one pass pairs them in the order of time; one class rules** | Chosen. |
| | Fetch every packet from every tap, and count multisets | The plainest. Not built: about 60 bytes a packet against a budget of 2. The test's reference works this way. |
| Which copy was harmed | Guess by order and time | 0.2.0: 41 wrong in 125,527 tamperings. |
| | Number the copies at each tap | One drop renumbers every later copy. |
| | **Group the copies, and tell one finding with a range** | Chosen. Only groups that span a cut or have a missing packet are kept, so unique traffic pays little. |
| Dense copies under reordering | Pair missing and extra copies within a window | Built. The fuzz of [review-of-deciding.md](review-of-deciding.md) had false alarms in 13 to 20 of 150 seeds. |
| | And keep a late packet's arrival from later copies (`Arrears`) | Built and kept. Still 41 of 300 over the fuzz's three modes. |
| | **And tell only a net balance that lasts 4 s (`Accounts`)** | 0 of 840. The price: such a finding is late, is a stray, and its blocks are unknown. |
| Where a replay starts | An exact cut, counted in packets | 0.2.0. Exact or blind everywhere, and a flood left no place to cut. |
| | **Overlap: each point is read from earlier than the one above** | Chosen. It invents only extra packets, in runs known to be told. It needed checkpoint format 3. |

Any window leaks in a dense stream. One late copy shifts every later match by one, so the missing and the extra record can end up any
distance apart. Only a count over the whole stream is sound.

## What the exhaustive test found

The reference was written from the promises, without sight of this code ([checker.md](checker.md)). Once all 112,000 single events
passed, 166 of about 43,000 sampled pairs and triples still broke a rule. The fixes went in by batches, so gains are by batch.

| Batch | Causes | Breaks left |
|---|---|---|
| 1 | A late packet took a lapse's budget, so the packet that the tap lost was told, and then the late one too. A dead copy changed places with a live one. A bypass spent a budget though it was a finding anyway. A range took in a block that had not waited for its group. A packet that crossed a blind tap lost its group. | 63 |
| 2 | During a stall an old copy took a later one's arrival, and its altered form was told before the later one went missing. | 38 |
| 3 | A replay did not know its first pool block's number, and left it out of ranges. A budget was spent twice on one packet. Three changes to the reference, below. | 14 |
| 4 | A bypass after a delay at an earlier hop left its block `intact`. A function that may send hid modifications behind a lapse. "Overtaken for 400 ms" was measured from the sending, not the overtaking. | 13 |

Batch 4 came from a sample ten times as large, where it took 345 breaks in 540,000 histories to about 230. So the tail is thinner, and has not ended.

The reference was loosened in four places, by the author of the code. A packet that one hop both alters and delays is missing there once,
not twice. A packet that an earlier hop delayed has nothing behind it to overtake it. A block lasts until its round ends. A stray may be
unknown because a tap lost the stray itself. It gained one rule: no finding where nobody tampered.

Some breaks that are left cannot be mended. If a firewall blocks one of two copies, a link lets it round, and the other is 100 ms late,
the logs are those of an honest block and a later injection. The reference knows what happened, not what could be known.

## What the live checks found

| Seen | Cause | Change |
|---|---|---|
| A changed envelope in a `clean` block | The tagger died before it was asked. The run was cut by its marker, the MAC matched, and no MAC covers envelopes. | A guessed run spoils its blocks. |
| A range took in a `clean` block | A late packet's group stays open after it arrives, but its block did not wait. | It waits. A second cause is open: see docs/reference/failures.md. |

Our first tests for both passed without their fixes. They needed a faster chain, and a slow last link, to open the window.

With the sharper audit, 303 of 20,000 fresh seeds failed. Keeping a copy that a tap may have missed in its group for 100 ms more cleared seeds 109
and 141, but not the kind: 331 of the next 20,000 fail, four of them in that way. Those that were traced mostly involve copies whose matching has
rolled: one takes the next one's arrival, and so on.
Each mend so far has followed a roll further. Not tried: match a digest's copies at a hop only once its stream has paused or been counted, so that nothing rolls.

## What it cost

Release 0.2.0 (`7102f34`) and the new code ran in turn, with the same seeds, on 32-core AMD EPYC VMs that ran nothing else.
[performance.md](../docs/performance.md) has the commands. The new code also has the new timing and taps' logs, and the cost was not split
among them. Each commit ran its own lab. Its default traffic and path are the same: for one seed the offered rates agree within 0.01%, short of overload. Its
checker is stricter now, so the counts of wrong verdicts are not quite alike. The lab does not print the share of packets held.

| Median (range) | 0.2.0 | `dcf6037` |
|---|---|---|
| **Busy servers**, six runs: thousands of covered packets/s a core | 115 (111 to 118) | 96 (91 to 98) |
| Cores of taggers; witnesses; exits; verifiers | 1.35; 4.75; 0.90; 0.33 | 1.52; 5.79; 1.05; 0.51 |
| Timely coverage, % | 99.3 (98.9 to 99.5) | 99.6 (95.9 to 99.7) |
| Chains of 50 packets/s or more that reach 95%, % | 86 (78 to 90) | 97 (21 to 99) |
| Added delay, ms: median; p99 | 0.91; 3.3 (3.3 to 3.4) | 0.75; 3.3 (3.3 to 5.4) |
| Verdict delay, s: median; p99 | 0.48; 1.80 | 0.61; 1.80 |
| Bytes a packet, besides the exit's feed | 2.5 | 3.2 |
| **Typical servers**, three runs: covered packets/s a core | 9,290 (8,830 to 9,420) | 8,610 (8,270 to 8,780) |
| Timely coverage, % | 99.6 (96.7 to 99.7) | 99.7 (99.3 to 99.7) |
| Added delay, ms: median; p99 | 0.17; 3.0 | 0.12; 2.9 |
| Verdict delay, s: median; p99 | 0.42; 1.76 | 0.48; 1.76 |
| Wrong verdicts, in those nine runs | 0 | 0 |
| **Overload** at 1.6 million packets/s, three runs: timely coverage, % | 56 (37 to 57) | 5.9 (3.8 to 7.9) |
| Millions of packets in `tap_overflow` blocks, of 16 | 1.6 (0.5 to 1.6) | 13 (12 to 13) |
| Wrong verdicts | 0 | 1 |

An earlier comparison had a VM whose host took much more from it, and unevenly, so its `bench cluster` rows compare poorly.

| Seeds 7310, 7311, 7312 | 0.2.0 | `dcdede7` |
|---|---|---|
| Busy servers: CPU-seconds that the host took | 0, 50, 5 | 19, 46, 81 |
| Thousands of covered packets/s a core | 111, 88, 108 | 25, 83, 76 |
| Timely coverage, % | 99.2, 81.3, 97.9 | 41.1, 95.0, 86.7 |
| Wrong verdicts | 0, 0, 0 | 2, 0, 0 |
| Typical servers: CPU-seconds that the host took | 15, 58, 5 | 21, 71, 195 |
| Covered packets/s a core | 7,780, 9,560, 8,830 | 6,950, 9,130, 9,450 |
| Timely coverage, %; no verdict was wrong | 99.2, 99.0, 99.7 | 99.4, 99.7, 99.2 |
| `bench core`: tagger, million packets/s a core | 7.0, 6.2, 6.5 | 1.8, 4.9, 5.0 |
| Verifier | 3.2, 3.5, 3.6 | 1.1, 2.3, 2.4 |
| Verifier's bytes a flow | 955, 1,076, 971 | 539, 664, 624 |
| Thousands of flows that those are shared among | 289, 251, 276 | 481, 422, 440 |
| `bench forward`, short of CPU: thousand packets/s | 697, 749, 732 | 356, 349, 341 |
| On a full link: % of a plain chain's rate | 99.3, 99.3, 99.3 | 99.2, 99.5, 99.2 |
| Packets in clean blocks there, % | 29, 28, 28 | 99, 99, 99 |

So a busy server needs a fifth more CPU and a typical one 7% more, for slightly better coverage. Two thirds of a busy server's increase
is in the witnesses, and only a ninth in the verifier. The smaller memory for each flow is no real gain, since the total is about the same.

Two results matter more than those, and neither is mended. Overload now loses nearly everything, and two of the four runs that overflowed gave
wrong verdicts. The one that was kept told `drop 1 at tagger>firewall or modify`, of other connections, in a block of 1,025 packets. Whether the
verifier or the lab's checker is at fault is not known. And `bench forward` runs at half its old rate. A separate profile at `f5322c5` put
`Exposure::stir` and `Hop::expose` on top, on honest traffic with no copies, so start there.

## Wrong guesses

- That rules would make the code smaller. `src/verify` grew from 5,642 to about 9,600 lines, with the new MAC reading and the flood
  handling. Four classes deal with copies alone.
- That a 12 ms allowance for capture clocks could be used on both sides of a comparison. It made false findings.
- That a trace's own time could rule a copy out. After a wrong match it is another copy's time. Only the point's own run times are sound.
- That a blind start costs nothing. Taken strictly it hid every injection in a new chain's first 3 s. We made that mistake twice: the
  strict reading of "overtaken" in batch 4 failed 28 tests until it was kept to taps that have restarted.
- That an excuse could be widened a little to be safe. Five seconds after a witness's restart in place of 3.5 at once broke "an excuse
  covers its own time" in other histories. A test that checks both directions leaves no room for that.
