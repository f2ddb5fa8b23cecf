# How the verifier decides

This is the design of 0.2.0. [deciding-by-rules.md](deciding-by-rules.md) says what replaced much of it, and why.

## The problem

The verifier gets every packet from the exit, but only counts and sums from the witnesses, and not even sums from the
tagger. From those it must say which block each packet was in, that every function saw it, and for any difference its
kind and hop. It must do so at millions of packets a second, give the same answer after a crash, and never mistake
reordering, repeats, stalls or a tap's own trouble for tampering.

## Options

None of the losers was built; each fell to arithmetic or to a case that it could not handle.

| Option | Why not |
|---|---|
| Find each flow's block boundaries at the exit, by a marker for each block | Every drop or swap at a boundary is a repair job for that flow, with 500,000 flows. A witness's receipts are cut at other places again. |
| On any mismatch, fetch a time window from all taps and join them by digest | Simple, but about 60 bytes for each packet of the window, and 1% reordering puts most windows there. |
| Put each run's sum in the manifest | The simplest of all: the tagger becomes one more witness. But the sum is the MAC in all but name, and the timing would be decoration. |
| Keep each undecided block's packets, to redo the first hop when a MAC fails | 32 bytes × 50 packets/s × 2.5 s is 4 KB a call, against a budget of 1 KB. |
| **Rebuild the chain backwards, one hop at a time** | Chosen. |

Blocks end only where the tagger's runs end, so one boundary problem a chain replaces one a flow. Each hop is the same
class: it has the rebuilt packets of the point below and the runs of the point above. If the next `count` packets add
up to the run's sum they are the run. Otherwise it reads that one run in full. Lost packets are put back into the
stream with their story, and packets from nowhere ride upstream in place as ghosts, so a reroute is simply a ghost
that an earlier tap turns out to have sent.

The first hop has only a count and a marker, and is taken on trust until the timing confirms it. If the timing does
not, the verifier asks for sums; if they differ it **rewinds**, which is the failover path run on itself. That costs
no memory and no new mechanism, and the verdict still comes within 2 s (a test holds it to that).

## Smaller choices

- **Search by scanning, not by index.** A missing packet is looked for up to 400 ms ahead. A hash index over that
  window would cost about 30 ns on every packet of a busy chain, since at a loss of 1 in 100,000 some hop is nearly
  always waiting. A scan costs only when something is missing.
- **A limit in packets as well as time.** Waits on successive hops add up. At 500,000 packets/s there are five losses
  a second, and four waits of 400 ms would pass the 2 s. Hence the 32,768.
- **One order of verdicts for a chain.** The starting design warns that ordering across flows lets one stopping call
  delay the rest. With one MAC a round nothing waits for a flow, so the ledger's exactly-once check is one counter.
- **One remedy.** A stuck tap, a full outbox, a lost epoch, a clock jump and a rewind all set the verifier aside and
  replay from a checkpoint. The backlog then sits in the taps' bounded logs.
- **Clocks by round trip.** Limits need one timeline. Each pull bounds the tap's clock between request and answer,
  which holds whatever the network does. Phases use the exit's raw clock.

## What the rig found

`lab/rig` runs real taps and a real verifier on a simulated path, and knows each packet's block exactly. The first
run of its tests failed in about a fifth of the cases. The causes, apart from two in the audit itself:

| Symptom | Cause |
|---|---|
| A quarter of the injections on a quiet chain were never reported | Strays waited for the next packet, a round closed meanwhile and moved the "already reported" index past them. |
| A packet that a witness lost was counted as a policy drop, in a clean block | A true policy drop had used up the overflow's count. On a function that may drop, an overflow now makes every missing packet unknown. |
| Untouched blocks were `no_evidence` under reordering | Sums were asked from a run that the last checkpoint had already released. |
| Blocks were `tap_blind` after a failover with no tap restarted | The "lately blind" flag of a checkpoint lasted 5 s, whether or not packets had passed since. |
| An injection was invisible after two failovers | Thousands of packets lost to a dead witness overflowed the table of late packets, the injection was excused as perhaps late, and the excuse was hidden in a block that was tampered anyway. Such losses are no longer remembered, and excused packets always get a stray verdict. |

Two more came from reasoning about those. A packet that a witness forwarded just before it died, and that a link then
stalled, would have read as injected: blindness now reaches back as far as a packet can have been held. And the first
version silently ignored extra packets while the tagger was blind, on the grounds that the closing record covered
them; a chain's first log has no such record.

The capture-file tests found that a run wholly lost, with no entry capture, left later blocks with no verdict.

## What live runs found

- **Evidence of 58 bytes a packet under 10 ms of jitter.** Any run whose last packet was 5 ms late was read in full, in
  case the packet was a sender's repeat, and the read-ahead then fetched all the rest. Now such a run is accepted if the
  next one adds up too: 1.7 bytes in a like run.
- **Drops read as modifications.** Pairing a lost packet with a ghost up to an eighth of a run away got 99.83% of kinds
  right. Within 2 places plus a 128th of the run, and never with a copy, it gets 99.98%. One place fewer broke two
  capture tests.
- **An IPS's resets went uncounted** when no block was open, as they were kept in a counter that a replay forgot. They
  are now strays.
- **Waits add up.** With 1% of packets tampered with on all hops, the median verdict takes 2 s. At 12,000 packets/s with 0.1%, a chain's age was 1.0 s at
  the median and 2.0 s at worst. Not fixed: an upper hop would need the evidence of every point below it to stop waiting.
- **A quiet chain's verdict waited for a later packet** that the firewall had blocked, though that could not have confirmed its MAC. It no longer
  does: at 2 packets/s with a tenth blocked, the p99 fell from 2.5 to 1.8 s.

[simulator.md](simulator.md) and [fault-checks.md](fault-checks.md) have the many bugs in replays. Most came from one
choice here: checkpoints that count packets, so that a replay which has lost one tap's log is out of step with the rest.

## Wrong guesses

- That a median of 25 delay steps would do as a noise estimate. It was off by 12% at random and read low on busy
  chains; the timing code's own meter replaced it.
- That the cost would be per packet. On the reference mix most chains have a few packets a run, and the cost is cache
  misses for each chain, point and poll.
