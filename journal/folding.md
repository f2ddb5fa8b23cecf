# Folding quiet chains' MACs into a neighbour's

[docs/internals/timing.md](../docs/internals/timing.md#one-carrier) says how it works. This says why. Simulated figures are from `bench neighbours`, which runs the real
taps and verifier. Live ones are from a shared machine whose load was two to three times its cores. The first model of folding was an input; the runs here are ours.

## The problem

A MAC needs about 18 packets within 1.65 s, and three in eight of the chains with traffic have 1 to 20 a second. On 300 simulated servers they were
11% covered, so the mean by chain was 66% while that by packets was 98.5%.

## What can be reached

A server has 6.7 chains, and each is busy with odds of a half. So a quiet chain has no busy neighbour with odds of 2% if servers have equal
numbers, and 3.6% if chains are placed at random. Those are 0.8% and 1.3% of the chains with traffic, and they are 10 to 30% covered. That puts the
ceiling at about 99.4% and 99.1%. We measured 99.6% (this seed has few such servers) and 99.1%, on 1,500 servers each. Two more seeds of 500 equal servers gave 99.2% and 99.9%.

Nothing in the timing code will raise it: all the quiet chains of such a server together have about 30 packets/s, mostly in bursts. Only placement can.

## Designs

| Design | Why not |
|---|---|
| Put the guests' shares in the host's manifest | The host would never wait or ask. But the MACs would then travel beside the packets, and the timing would add nothing. |
| Send the guests' MAC after the host's own | The host would be wholly apart, but it doubles its holds and lengthens its rounds. The guests would still need a second try among themselves. |
| A key for each pair | The controller would have to make, hand out and rotate it. Hashing the sum under the host's own key does the same job. |
| The tagger names a host, and closes its guests' rounds with its own | One chain would close another's round in the middle of a batch, and date that one's held packets late. A change of host would need a handover. |
| The verifier names the host | It knows best who is jammed, but 10,000 idle guests would each need a message, and a dead verifier could replace no silent host. |
| Checkpoint a pair as one | A guest with a dead witness would hold back its host's logs. A replay needs nothing saved, since the host's checkpoint trails by a second anyway. |

These were weighed by reasoning; only the one below was built.

Guests leave shares, and whichever chain is the best host takes them. A silent host simply does not come, and another does. The pull session stands
for the verifier: only a chain's own verifier may pull it, so a stolen one cannot make itself the host of another's chain and then starve it.

**A late guest may still be clean.** The model said that a chain whose share was replaced is never clean. But if its own share turns up and is the same,
the MAC made of recomputed shares alone is the one that the timing confirmed. Refusing it would make verdicts depend on the order of polls.

**The host asks early.** The model asked for the shares after 0.5 s with no match, which delays the host whenever a guest is altered, and shows it. We ask
once 12 bits have been sent and under a quarter read. With a fifth of all quiet chains' packets tampered with, busy chains' delay was 432 ms at the
median and 1,032 at p99, against 442 and 1,028 with none. So hosts can keep their reports, which the model had to take away.

A host can tell that it has guests, since its reading needs 33 bits. It cannot tell how they fare.

## Blocked floods

With 50 of 20,000 packets/s getting through, live coverage had been 10 to 36%. The cause was the machine's jitter, of 1.3 to 2.5 ms, at which 80 packets
cannot carry 32 bits. With the lab's processes at real-time priority the jitter was 0.6 to 0.7 ms, and five runs gave 97 to 100%; one at 0.77 ms gave 66%.
The simulation gives 100% at 0.5 ms and 97% at 0.7.

A survivor meets a spell at a random point, so its hold has two fifths of the variance that a lone packet's has. No choice of spells gains more than 7% on
that. So such a chain now becomes a guest, when the verifier says that it is mostly blocked. It then needs no timing of its own, and is not held, where half of
the flood was. A jammed chain does not become a guest: its tenant should see the jam.

## The same verdicts after a failover

`bench failover` had some blocks clean in the first run and only intact in the replay. We took it for a cold path model. It was a poisoned one: a replay's first
rounds have blocks that began before its cut, so their MACs are wrong, and two failures in a row made the reader adopt what they taught. Rounds that are
known to be miscounted now teach nothing. With 30,000 flows that took 47 such blocks of 408,000 to none, for a kill and for a move.

## Capture cases that read `timing_noise`

Running `tag` again on a stored case, and then verifying its stored exit capture, gives `timing_noise`. That is right: the exit capture has the old tagger's
holds, and the new manifest describes others. Nine cases that had clean blocks have one exit frame for each tagged frame. With the new holds added to their times, all nine are clean again, but for
each capture's last round. A tenth has added frames, which threw that script off for one round.

`lab/netns/real.sh --handover` kills and then drains the verifier under real clients, through `nat`, `normalize` and `reject`, and again amid the tampering. Three runs
had no false finding and no block of unknown contents, and found all eight tamperings. Of the packets that busy traffic followed, 99.99% were clean, as with no handover.

## Verdict delay

The slowest 1% of calls' verdicts are those of a block that stopped just before a round ended. It waits 0.5 s for the next round, and then for the polls.

| Simulated, 60 servers, chains of up to 3,000 packets/s | p99 at 50 packets/s or more | Cost |
|---|---|---|
| As it was | 978 ms | |
| A block has stopped after 50 ms, not 100 | 962 | None, but not worth a change |
| That, and a late round's MAC sent in 0.15 s, not 0.3 | 958 | 4% more held |
| That 50 ms, and extra polls for a block that has waited 800, 700 or 600 ms | 860, 839, 831 | 7%, 12%, 21% more polls |

We had guessed that the MAC was the slow part. It is the polls: a round seems to need two, 240 ms apart, when a firewall has blocked one of its packets.
So a chain of 40 packets/s or more gets extra polls once a block has waited 750 ms. Live, that took the p99 from 1.12 to 1.20 s down to 0.96 to 1.04.
A packet that a link loses costs 0.4 s more, and a chain of 100,000 packets/s loses one a second.

## Each kind of traffic

Live is `bench cluster` for 20 s with kernel taps, at real-time priority. Files are 20 s of made-up packets through `tag` and `verify`, less the last 2 s. No verdict was wrong.

| Traffic | Live | Files |
|---|---|---|
| A flood, 90% blocked | 100%; 78% in a run whose taps lost packets | 100% |
| The mix, 70% blocked | 100% | |
| A flood with 50 packets/s through | 100% at 0.34 ms of jitter; see above | 95% and 100%; 100% if it is sudden |
| By chain: 40 chains on 6 servers; 80 on 4 | 99.2 to 100%; 99.1 to 99.96%. A run whose taps lost 220 packets had 96.9%. | |
| The tunnel | 97% | 100% |
| Paced; bulk | 100%; 100% | 100%; 100% |
| Paths 3 ms apart | 100%; 94% in a run whose taps lost packets | 100% |
| A nearly full link: short queue; shared | 100%; 100% | 100%; 100% |
| 40 chains with their holds undone | no clean block | |
