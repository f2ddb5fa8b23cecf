# The lab's checker and path

## The problem

Every figure rests on one question: was this verdict right? The checker has to answer it from what a tenant reads,
with none of the product's logic, at millions of packets a second, for minutes, in bounded memory. But a verdict
does not list its packets. It gives a count and the first and last departure times, on the tagger's clock, which the
lab never sees for any one packet.

## Which packets are in a block

| Option | Why not, or why |
|---|---|
| Ask the tagger for an index, as `tag --index` does | The product would be supplying the truth. |
| Count off: the next n packets are the block | Not built. A connection can leave the pool in the middle of a burst, so the start of its block is ambiguous, and one packet's shift moves every later boundary. With 1% of packets blocked by policy, each shift risks a false alarm. |
| Times, with a fixed tolerance | Not built. On a loaded machine the tagger is preempted for tens of milliseconds; a tolerance that wide holds a whole block of a busy chain. |
| **Bound each packet's time from both sides** | Built. A packet cannot have left before it, or any packet ahead of it, was sent, nor after the first link's kernel stamped it. The bounds widen by themselves when the machine stalls. |

So a block has packets that are surely in it and packets that may be. Its counts must lie between the two; if the
possible ones number exactly its count, all are sure. Tampering is checked from the other end: each tampered packet
must be described by a finding of some block that may hold it. The blur at a boundary therefore hides no false
clean, unless the neighbour is itself tampered or unknown; and a count that is off by one is caught by the chain's
total, which must be exact. `tests/lab/checker_test.cc` plants each fault.

What it cannot see: a packet moved between two neighbouring blocks within the blur, with both counts changed to
match.

Two connections with the same 32-bit tag rightly share a flow. At first the checker excused any surplus in a
connection's block on a chain of over 100,000 packets, if the block held one of the connection's own. Then one run showed
a clean one-packet block, on a transfer's flow, that no packet fitted. We doubted a shared tag, since transfers are only
3% of flows. But they are short and the tagger remembers each for 15 s, so they are many of the flows that are over, which
is the case that the excuse missed. The lab now reads the chains' keys from its tagger's saved settings and numbers
connections by their real tags, so the excuse is gone and the rule is exact (`shared_tags` counts the packets). That run
was not reproduced, so this remains the likely cause and not a proven one.

## Whose loss is it

An overflow of the lab's own socket is a real drop inside the chain, and calling it tampering is right. An overflow
of a tap's socket must not read so. The station notes the stage at which each packet was last seen, and when each of
its sockets' drop counters rose. A packet that vanished is the lab's loss only if the next socket overflowed within
2 s; otherwise a `drop` finding for it is a `false_tampered`. Across machines the network may lose packets too, and
there any verdict is allowed.

## Keeping the path honest

Figures are from a shared 32-core AMD EPYC VM that was also compiling, with load averages of 12 to 80. They show
direction, no more.

**Jitter on a busy link.** A fresh draw for each packet, with order kept, gives each packet the highest of the recent
draws, which hardly varies. That would have flattered every busy chain. A draw now lasts four standard deviations,
and a test holds a link at 200,000 packets/s to within 8% of its jitter.

**The station's own ticks.** At first one thread moved all eight stages every 100 us. At 10,000 packets/s the path
measured 384 us of jitter, where the links and queues give about 220. At 50,000 the thread was saturated, 76% of it
in system calls, and its loop time became the jitter: several milliseconds, with coverage from 48% to 96% between
runs. Three changes followed:

- A packet's lateness at one stage comes off its next delay, so only the last link needs a fine tick. In the
  station's test, 1 ms ticks leave the jitter within 10% of what 100 us ticks give. (That test first expected 220 us and
  measured 350: the guess had left out the queueing of the mix's own bursts.) Live, a capture at 379 packets/s
  then measured 256 us, taps included.
- Threads share out the stages, with one lock around the logic and the system calls outside it. `--station-threads 1
  --tick 100us` runs the first arrangement.
- Runs report `path_jitter_us` and `lab_late_p99_us`, so that an overloaded lab is not mistaken for a weak product.

**Own share of the load.** The requirements leave open how much of a queue's 80% is the chain's own. We first took up
to 75%. The mix's TCP bursts then queued for milliseconds, and coverage at 80,000 packets/s fell to 43%. A station's
queue is shared by all of a server's chains, not one, so the default became 25%. That choice was made after seeing
the figure and it makes the path easier, so `--own-load 0.75` stays, and every result states which it used.

**Taking the truth.** Handing over 6,000 chains' truth at once, under the lock, came with 8 ms of jitter and no
coverage at all. It is now done 64 chains at a time, and the same run measured 1.1 ms.

## Cost

One thread with no sockets, one chain at 500,000 packets/s, on the same loaded machine:

| Part | Cost a packet |
|---|---|
| The mix | 94 ns |
| The station's logic: source, seven stages, truth | 1.95 us, a fifth of it copying |
| The checker | 0.38 us |

While one lock guarded the station's logic, a server could be offered about 145,000 packets/s. The stages now run side
by side; [the data plane's entry](data-plane.md#a-lab-that-can-keep-a-tap-busy) has the figures.

## What it found

- With 1% of packets tampered with, or an IPS sending resets, verdicts on a chain of 2,500 packets/s lagged by 3 to
  4 s, and coverage fell to 40-58%. None of those verdicts was late without the reader being told.
- With an IPS, 1 to 4 of about 100 resets appeared in no verdict's `policy_sends`, in two runs of three.
- In a tap's first second, an injection reads `tap_blind`, a modification reads as a drop, and a reroute is not
  named. That was all but two of the misreports listed in three runs with about 8,000 tamperings; those two were a drop and an
  injection on one connection and link, read as one modification.
- One run under heavy tampering counted six injections on quiet chains as never reported. It kept no log of its
  verdicts, which is why `--verdict-log` exists; the same symptom later proved to be the checker's ([overload.md](overload.md#causes)).

## A looser excuse that was taken back

For a time a connection's block could be excused as a shared tag with none of its own packets in it, on chains of over
10,000 packets. A review found that this compared no tags and had no cap. Real tags have replaced it.

[overload.md](overload.md) has the checker's and the lab's mistakes under overload.
