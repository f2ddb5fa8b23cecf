# The taps' logs

A verdict is a function of logs that can be read again, so the logs must say exactly how complete they are. They
must also be cheap in three ways: memory for each packet, bytes on the wire, and nothing at all for an idle chain.
`src/tap/pull_codec.cc` has the format. This is why it is as it is.

## Manifests stay in memory

The starting design kept a tagger's manifest on disk until its verdicts were saved. We keep it in memory, for
three reasons:

- A dead tagger's evidence dies with it. A manifest read back from disk would name blocks that could only be called
  `unverifiable` anyway, unless the timing confirmed them.
- The verifier already has the manifest to within one pull, about 100 ms.
- Open-ended records close the rest: one for "every block after n" of the dead log.

So a disk would buy exact block numbers for the last 100 ms of a crashed tagger, and cost a synced write beside the
forwarding path. We did not build it. The price shows when a tagger and its verifier are both lost, or the tagger
restarts while its verifier is away: then more blocks fall under the open-ended record.

Manifests must still outlast a long ledger outage. Each run therefore has a summary, kept encoded in about 130 bytes,
and details, at 32 bytes a packet, under separate budgets. By arithmetic, 128 MiB of summaries hold about 17 minutes
of 100 active chains, and 384 MiB of details hold 25 s of 500,000 packets/s. Eviction takes from the biggest log, so
a flood blinds only its own chain (`Logs.AFloodEvictsOnlyItsOwnChain`).

## No timers

We planned a timer to close runs that nobody pulls, and another to declare a silent function's packets absent.
Neither is needed. Nobody can see a log except through a pull, so the pull does both, and the next packet closes a
run that has grown old. A witness or exit with no traffic has no deadline at all. A log tells its sessions when a run
opens, so a pull visits only those.

With 10,000 idle chains, five taps together used 0.6% of a core (`bench taps --rate 0 --chains 10000`, shared machine).

A pull closes only the runs of its own session. Closing all would let each of a witness's many verifiers cut the
others' runs, and multiply the receipts.

## Bytes

We considered a codec with state for each session, to code each run against the last one of its log. A receipt is
mostly its 6-byte sum, which no state can shorten, so that would save about 2 bytes of 14 and tie the decoder to a
session's history. We kept messages self-contained and took the savings that lie within one answer:

| Step | Effect |
|---|---|
| Sort by key, and code each key against the one before | 1 to 4 bytes a log |
| Round a witness's times outward to 1 ms | 2 bytes a run, from about 6 |
| An out run that is the in run less the absent packets | 2 bytes with its header, from 14 |
| In evidence, a repeated connection is a back reference | about 10 bytes a packet, from 28 |

In `bench cluster` on the reference mix the exit's feed measured 12.15 bytes a packet, within its target of 14.
At 50,000 packets/s over 80 chains with no loss, the three witnesses sent 0.73 bytes a packet and the tagger 0.35.

With 32 chains at 20,000 packets/s they sent 0.85 and 0.41, and the verifier's pulls were 0.11. By arithmetic, about two
thirds of the witnesses' part is the 14 bytes that each sends for each active chain at each pull, so it follows the number
of chains and not of packets. We found no cheap cut. Six of the 14 are the sum, which the forgery bound needs
([digest.md](digest.md)), and packing the flags harder would save two. Pulling half as often would save up to half, but adds
up to 100 ms to every verdict, which slow chains cannot spare. Pulling them only when they are due
[was built later](quiet-servers.md#pulls).

Evidence can dwarf both. With milliseconds of jitter on an overloaded machine the verifier asked for most runs in full,
to tell repeated packets apart, and the witnesses sent 3 to 28 bytes a packet.

## Matching at a witness

Only a function that may drop needs its output matched with its input. Nearly all packets leave in order, so the
witness first looks at the next eight that it expects. Only a miss builds an ordered index, and each packet enters it
at most once, so a function that sends a flood of its own packets cannot make the matching quadratic.

Packets join the in log only once their fate is known. That makes "cut the run before the first undecided packet"
free. Silence is timed by how far the return socket has been read, and not while the tap itself was stalled.

## Mistakes

- A held log first left its session's list whenever it was complete up to the answer's `through`. A packet stamped
  just after `through` would then have waited unseen, while later answers called the log complete. We found this on
  rereading; `APacketLaterThanThePullIsNotForgotten` keeps it.
- A chain that a tap stopped serving first held its `through` for good. That was safe, but the verifier could not
  tell it from a stalled function. It now gets a start with log 0.
- A pull first ran to its end on the data thread. With 800 active chains that held every packet for 2.0 ms at a tagger
  and 2.6 ms at a witness, ten times a second. The pull now lets the tap forward between logs, which means that a log
  can grow or overrun in the middle of an answer (`WhatIsLoggedWhileItAnswersIsNotLost`).
