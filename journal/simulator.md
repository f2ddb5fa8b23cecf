# A whole cluster from one seed

## The problem

Each part had its own simulated tests: the verifier on a ledger in memory, Raft with a list for a state machine, the
controller with agents that did nothing, the gateway with a scripted verifier. All passed. But the promises are about
the whole, and the rig's faults came one at a time with quiet between them. Nothing had yet asked what happens when a
tap restarts *and then* its chain moves.

## Method

`chainwitness-lab simulate` boots the same `LedgerNode`, `VerifierNode` and `GatewayNode` that the servers do, and real
taps under real agents, in `lab/sim`'s one thread. [lab/README.md](../lab/README.md#the-cluster-simulator) lists the faults
and the checks. These choices mattered; the alternatives were not built.

| Choice | Instead of | Why |
|---|---|---|
| Check what readers were sent, as JSON | Reading the ledger's state | Cursors, freshness and the gateway's codec are then under test, and "shown" means shown. |
| The rig's path and exact audit, made to serve several chains | The live checker | That one must guess a packet's block from times. Here a single misplaced packet fails a seed. |
| Slow chains (0 to 200 packets/s) and many seeds | Realistic rates | Every bug below needed an order of events and none needed volume. Most hid on quiet chains, whose checkpoints are 10 s old. |
| Each seed drops about half the kinds of fault and of victim | All kinds in every seed | The rest then meet often enough to overlap. |
| 40% of chains are never touched | Tampering everywhere | A false finding cannot hide in a block that is tampered anyway. |
| Wall clocks step by whole hours | Any step | The checker can then undo a step in a verdict's time, and keep the audit exact. |
| Logs, sockets and Raft's limits shrink in some seeds | Defaults | Eviction, overflow and snapshots then happen within seconds. |

A paused tap is modelled on `node::TapPump`. Datagrams wait with their arrival times or overflow, a pause can fall
between logging a packet and sending it, and on waking the tap reports the same lapses. The pump itself is not run.

## Bugs found

The first 200 seeds had 66 failures. Seed numbers are from the build of the time: any change to the product changes
what a seed does. The first three fixes, group 0's and the claim's have scripted tests. Those from seed 1759 down were
checked only by running their seeds again.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 19, and about one in seven | Packets with no verdict | When a tagger's log was lost before its first verdict, the open-ended record began and ended at the same moment, and so stood for nothing. | The mark holds the time at which a log began. |
| 51, 142 | A chain stayed behind for good | A run differed from the tagger's sum, but the tagger had evicted its details. The verifier rewound to fetch them, cut the run by its marker again, and rewound again. One dropped packet in a long outage would do it. | A run that could only be guessed at is `no_evidence`. |
| 437, 457, 481, 488 | One injection was reported twice | Strays are recognised by their place in the stream, and a replay that finds a tap's log gone has lost the places. | The checkpoint keeps the digests of the extra packets lately reported. |
| 13, and about one in seven | `tap_blind` strays dated before what readers had been told was complete | The same replay met packets that already had verdicts. | Found at the same time with real processes, and fixed there. |
| 813 | Dozens of false drops | A packet injected below a paused witness overtook the waiting ones, and its time ran out their limit at the hop above. | It went with a fix to how ghosts are placed, made for a failure with real processes. |
| 995 | A false injection | One witness learned new settings 5 s late. The first checkpoint took every point's time from the latest log, and so forgot that the tagger had just been blind. | It takes the earliest. Real processes met the same a few minutes later. |
| 1305, 1431 | The cluster stopped for good | A node that had joined group 0 after its founding lost its disk. Only founders offered the group a blank replica, the group needed that vote, and the node waited for the group to tell it to join. | Any ledger node offers one if it cannot reach the controller. |
| 1585, 1688 | A chain stayed behind for good | The first claim of a verifier's earlier life arrived after its new life's. The running one became a former owner, and was refused from then on. | A former owner that asks again wins. |
| 1759, 2122 | Blocks were skipped with no record | A round was half decided when the tagger's log overran. | An open-ended record closes it. |
| 1924, 2849 | False injections and reroutes | Packets waited in a paused witness, whose details then went. Its blindness was dated at their arrival, seconds before they turned up. | Blindness reaches across a stall. |
| 3946 | An altered block read as `intact` | None of its packets could be found, so no run of its was checked. | A block with the wrong count is `no_evidence`. |
| 3336, 4869 | A false injection; a missed one, in a clean block | A replay takes a lately blind tap to be blind up to its cursor, which the first pass did not. It then counts and places extra packets differently. | The tagger counts as blind there too, and strays are not skipped by place. This treats symptoms: the checkpoint should say when the blindness ended. |
| 4700 | Freshness was overstated by 26 ms | Times placed by a rough clock were corrected by the error of a later, better one. | The error fades slowly. |
| 4922 | False injections | The extra packets' details had gone. | They are `tap_blind`. |
| 5477 | False reroutes | A witness still on old settings sent packets past a new function. | No reroute is found across a blind tap. |

The one known way to lose an acknowledged write was closed alongside: see
[consensus.md](consensus.md#a-removed-disk-that-is-reused).

Later bugs are in [replays.md](replays.md).

## Figures

A seed takes about 0.2 s of one core.

| Run | Build | Failing seeds |
|---|---|---|
| Seeds 1 to 20,000, in 144 s on a quiet 32-core VM | 30d7a9c, before the fixes from seed 1585 down | 83 |
| Those 83 again | With every fix above | 26 |
| Seeds 1 to 20,000 again | 0.1.0 | 30 |
| Nine runs of 20,000 or 30,000 | While [those were mended](replays.md), with stricter checks | 4, 7, 5, 4, 4, 4, 1, 2, 1 |
| **Seeds 300,001 to 320,000, run once** | 6f6e488, after the last fix | **0** |

That last run had 371,323 faults, 60,346,059 packets and 347,236 tamperings. Readers were current again a median of 0.9 s after the
last fault, and at worst 12.8 s. The runs before it suggest that about one seed in 20,000 to 50,000 would still fail.

## Where the checks were wrong

The audit had never met these cases. The last three rows make it weaker than it was.

| It demanded | Now |
|---|---|
| That a flow's block numbers never skip | They may skip only across an open-ended record of the same log. |
| That every flow names its connection | If the first block went with a log, the audit finds the connection from the packets. The tenant cannot, except from findings. |
| That an injection is in a block that left the tagger within 3 s | Within 3 s of that block's leaving the chain, not counting time in which the tagger was paused. |
| That every injection is reported | Not one that no tap logged, or whose every tap restarted later. That is a gap in the product too: on an idle chain nothing says so. A stray verdict may also count an excused packet beside one that it names. |
| That a finding near an act names its connection | A finding whose details were lost has none, and must name the hop. |
| That no block is unknown once the faults have ended | Not in the fifth of seeds with tiny logs, which any burst overruns. |

For a while the freshness check passed over unverifiable strays, which we took for harmless repeats. It covers them again.

A review judged that four of these excuses could hide a broken promise. They were tightened, and at once found two more
bugs.

| Was | Now |
|---|---|
| An injection was excused however much later its taps restarted | Only if it never left the chain. Else a record must cover its time. |
| One unnamed packet in a stray verdict excused any number | One each. |
| A finding of another kind explained any number of acts | It is used up. A modification or reroute counts as one packet missing and one extra. |
| Seeds with tiny logs skipped the check after the faults | Only `tap_blind` and `no_evidence` are allowed, and only if a log overran in that time. |

An act may also be dated by its packet's departure, since a packet that waited in a paused tap is reported at its own time.

One more allowance is new: `late_or_injected` is right while a change of path that the faults held up is under way, and that
change must end within 17 s of the last fault.

A second one covered a flaw in the product: a gap's record had no length if the wall clock stepped back (seed 14191). Both
[are gone](replays.md#three-later-fixes).

## What it does not show

- Faults begin once every chain is current.
- Chains are not added or removed, and retention is off. Other tests cover those without faults in the taps.
- Computing takes no time, so it says nothing of overload. Threads, sockets, TLS and RocksDB are not run.
- Monotonic clocks drift but never jump.

## Two failures that were the audit's

Seeds 500,001 to 520,000 had two failures. In both the verdicts were right.

- **507741, packets with no verdict.** The audit names a flow whose first block was lost by its count and first time. A tagger that
  keeps a chain in order releases several connections in one microsecond, so it took another call. It now needs the last time too.
- **515578, a missed injection.** The packet waited 3.6 s in a paused witness, and was counted in a stray of that later time. The
  audit looked only 3 s from the injection. A stray that counts it may now be as late as a tap last passed the packet on. At first any finding could be, and in seed
  606922 one injection then took the next one's finding. A review found that a stray of no packets could still excuse several, so it must now count each.

Seeds 600,001 to 620,000 had that one and one other, which is **open**. In 613413 a chain's settings changed during a power cut of 12 s,
and its strays read `tap_blind` at the tagger for 10 s after the power returned, longer than the check allows. No verdict was wrong. The
tagger seems to have heard of the change late; that is not traced.

## Single seeds that are left

Of 42,000 seeds from 10,000,001 at `506842e`, these four have no entry in [bugs](bugs). In each a deed was done, and no block that held it read clean. The causes are read from the verdicts, and not confirmed.

| Seed | What was told | Likely cause |
|---|---|---|
| 10004568 | One `reroute` and a `tap_overflow`, for a drop and a modification among three copies | A lapse excused one half of the two deeds, and the others fit one. |
| 10023262 | An `inject` after the firewall, for a reroute round it | Logs of 24 KB had lost the tagger's evidence. |
| 10023444 | `tap_blind`, for three deeds | The verifier had come back from isolation into 80 ms of jitter, and knew the clocks too roughly. The audit knows of no such blindness. |
| 10025015 | `inject` on the link from the DPI to the exit | It was done on the link from the IDS to the exit, which the settings had replaced while a tap still used it. |

Of 6,000 further seeds from 10,044,001, played with N710 and N711 mended, four failed. Two are in N42 and N714. The others failed before too, and are not traced: a missed `drop` in 10048299,
and `tap_blind` after the faults in 10049489.

Seed 10052803 is [N713](bugs/N713-step-back-measured-too-small.md): it fails again if that fix is undone. The false clean in 10001882 is
[N790](bugs/N790-harmed-return-leaves-a-block-clean.md). The missed drops in 10048299 and 10051501 still fail. Each fell in a burst with other deeds and a tap's overflow, and its block
did not read clean. In the first it reads `tap_overflow` at the IDS. Whether the verifier spent that lapse wrongly, or the audit counts it too strictly, is not traced.

In 1,000 seeds from 11,790,001, N790's fix changed no count of verdicts. Two fail with and without it, and are not traced: a misplaced `drop` in 11790463, and `no_evidence` after the faults in 11790915.

## A hundred thousand seeds, in two halves

At `506842e`, 43 of the 60,000 seeds from 10,000,001 failed: one with a false clean (N790), two with a skipped block (N713), and eight with a finding on untouched traffic. The rest were of the milder kinds.

At `cdc5470`, with N710 to N713 and N790 mended, 11 of the 40,000 from 20,000,001 failed, and none in those three ways. They are not traced, and count under [K106](bugs/K106-samples-pass.md). Some seeds of the first half,
such as 10045794, still fail on untouched traffic (N42), so that kind is rarer and not gone.

| Kind | Seeds |
|---|---|
| `finding_missing` | 20000380, 20004097, 20012312, 20039701 |
| `finding_doubled_or_misplaced` | 20029201, 20034675 |
| `unknown_without_cause` | 20000115, 20011712, 20020454, 20026259, 20030763 |
