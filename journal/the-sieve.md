# Sifting plain packets out before they are counted

## The problem

Counting gave each packet seven hash insertions, seven erasures and eight fates, although nearly all of them only pass. In `bench verifier` that was two thirds of the verifier's time.
Each checkpoint also held the last run of every point, since a run's packets are all inside until its end.

The floor is to read a packet's record once (12 bytes), add it to seven sums and to its block's: we estimate 100 ns. The aim was 300 to 600 ns.

**All figures here are CPU time on a shared machine at a load of 70 to 130.** Two runs of one program differed by up to 20%, so only the first step's gain is beyond doubt. No quiet machine was free for us.

## Options

| Option | Why not |
|---|---|
| Pass whole runs that balance, in the recovery | It would be cheapest, since no sighting is made. But runs end at other packets at each point, a firewall that blocks 1% spoils nearly every one, and the generated histories could not test it. |
| A queue in place of each hop's hash map | Exact, but every packet keeps eight fates and its place in checkpoints. We estimated half the gain. |
| Lag the core by one pull, so that all is known | It costs 240 ms of every verdict. |
| **Follow single packets through the core's logs** | Chosen. One insertion a packet; the other points are compared in order. |

A packet is sifted if it left the chain before the logs' ends and before any gap, took under 200 ms a hop, and has a digest that nothing else in the logs or the hops has.
It would also have served as an overtaker. Only the three newest at a tick's end set a limit, so the sieve leaves just those, and the limits stay where they were.

## Steps

| Step | Gain |
|---|---|
| The sieve | `bench verifier --rate 200000 --seconds 8`, one program with it off and on: 2.18 and 1.28 us a packet. A calm flood of 150,000 packets, with its taps: 158 and 89 MB. |
| Sifting past the last tick | `--rate 84000 --seconds 50`: 1.4 to 1.8 us before, with counters compiled in, and 1.21 after, in one run. Before it 70% of packets were sifted. |
| A new chain's firewall recalls what it passes without an index; a checkpoint no longer copies the list | Not timed: that bench has no kernel points. It saves two hash operations a packet, and copying 300,000 names a checkpoint. |
| A list that is four times too long is saved in 4 KiB | By construction, 32 to 4 KiB a checkpoint in a chain's first minute. After a move in that time, extra packets inside that function read `late_or_injected` for up to 30 s more; 5 s at 625 packets/s. |
| A round's blocks are sorted by copied keys | The sort was 1.5% of a verifier in `bench failover`. Not timed. |

## Is it right?

`Sieve.ChangesNoFindingAndVouchesForNoHarm` plays busy histories with and without it, and with handoffs. In 16,000 histories of the first version no harmed packet gained a vouch, and no finding changed its kind, hop or packet.
In 3% it vouched for a packet that had left the chain just before a gap, which no single hop can know. In 9 a shadow ended a tick later, or an `or` list or a neighbour differed.

## Wrong guesses

- That the counting left in the profile was a new chain's first 3 s. That bench has no such shadow. Counters showed that a run across the last tick was taken in whole, and so spoilt its packets at the points whose runs were cut elsewhere.
  Now the core saves what it has looked at and not sifted.
- That a replay could begin at the oldest open block, and not 4 s back. The simulator and the library tests agreed, but `Failover.VerdictsSurviveACrashAndADisturbedMove` then had unknown blocks in 25 runs of 25, so it was undone.
  We think that a point's first run then has packets from before the first run below it, and cannot be guessed once its details are gone. Each point would have to reach back a run further than the one above.
- That `Shedding.N1220_CostsLittleMemory` failed because shedding had grown. It stayed at 105 MB. The calm flood that it was compared with had shrunk.

## What is left

**The aim is missed by about two times,** and the profile is flat. Making, copying and comparing eight sightings of 96 bytes is a quarter of it; a summed run could share the packets of the point below. Recovering is a tenth, and reading MACs a twentieth.
Chains that rewrite have no sieve, and nor has a gap's shadow. On a typical server half of a verifier's time was in the kernel and TLS, for pulls and writes.

`bench failover` could not be timed: at 200,000 flows the undisturbed run was already 9 s behind on that machine. Its 2.6 million verdicts were the same after a kill.
