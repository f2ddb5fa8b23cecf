# Replays that tell the truth

This is the design of 0.2.0. [deciding-by-rules.md](deciding-by-rules.md) says what replaced much of it, and why.

## The problem

A verifier holds nothing that cannot be rebuilt: a new owner reads a checkpoint and replays the taps' logs. That is simple
while every log is whole. The [cluster simulator](simulator.md) showed that it was not right otherwise: 30 of 20,000 seeds
failed, and the code that began a replay had grown five special cases, each for one earlier seed. A review had also found
four excuses in the simulator's own checks that could hide more.

The checks were tightened first. Then each failing seed was traced to its cause, and each batch of fixes was run on
20,000 seeds that no earlier build had seen.

| Seeds | Build | Failing |
|---|---|---|
| 1 to 20,000 | 0.1.0, with the lenient checks | 30 |
| 1 to 20,000 | The first batch below, with the strict checks | 4 |
| 20,001 to 40,000 | The next | 7 |
| 30,001 to 50,000 | The next | 5 |
| 50,001 to 70,000 | The next | 4 |
| 70,001 to 90,000 | The next | 4 |
| 90,001 to 120,000 | The next | 4 |
| 120,001 to 150,000 | The next | 1 |
| 1 to 30,000 | The next | 2, one the audit's |
| 200,001 to 220,000 | The next | 1 |

The count fell slowly because the tail is long: almost every later failure was of a new kind.
[simulator.md](simulator.md#figures) has the last run.

## One rule for where a replay starts

| Option | |
|---|---|
| Keep a special case for each way that a log can be missing | What 0.1.0 did. Each case assumed that the others had not also happened. |
| Name packets in the checkpoint, in place of counting them | Not built. It mends a miscount, but only three of the 62 failing seeds were miscounts, and each had a simpler cure. It would add a sum for every packet at every hop. |
| Start every replay a few seconds early, and discard what is doubtful | Not built. A paused tap makes "a few seconds" unbounded, and strays would need a list with no limit. |
| **A replay is exact, or it is blind everywhere** | Chosen. If every log resumes at its cursor and no tap was blind at the cut, counts and places hold. If not, every tap counts as blind until the last log's start, or if all resumed, the saved end of the blindness. |

The price is coverage: tampering in the second or so that such a replay repeats reads `tap_blind`. That was too dear at
first. A chain whose taps had started 4 s before its traffic still made "unsure" cuts, because an idle hop's last sync kept
its old time, and a crash then changed two verdicts of 8.9 million in `bench failover`. An idle hop now renews its sync. And blindness
up to the cursors, as first built, made `bench core` fail its own check after a restart.

## Packets from a path that is no more

Six seeds had one cause. A witness is paused, its function is taken out of the chain, and on waking it lets old packets into
the new path, whose verifier no longer reads it. They read as injected. This is the likeliest of all these faults in
production, since a hung function is the usual reason to take one out.

| Option | Why not |
|---|---|
| A tap drops what has waited in its socket too long | A pause between the check and the send defeats it, and so does a paused VM, whose packets wait outside with no timestamp. |
| Mark the settings' version in spare VXLAN bits | An attacker would mark every injection as old, and functions need not keep the bits. |
| Doubt extra packets for a fixed 30 s after a change | Wrong for any longer pause. |
| **The controller awaits each tap that has left** | Chosen. Until it answers, or the operator removes it, extra packets read `late_or_injected`. |

A witness used to go on forwarding for 10 s after it left. That is now 3 s, the time after which a held packet counts as
dropped anyway, since injections cannot be proved meanwhile.

## Every bug found

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 11721 | **A clean block held an injection** | The run was read in full and the extra packet left over. The next run had a drop, was cut by its marker alone, and took the extra packet to make up its count. By the time that its MAC failed, the first block was saved. No fault is needed, so an attacker could have done it. | A run with no sum may not take a packet from among an earlier run's. |
| 5370, 7107, 22254 and others | False injections and reroutes | The old path, above. | |
| 5612 | False injections far from the tagger | A tagger on old settings sent packets that joined the path lower down. Only the first hop asked whether it was blind. | Any extra packet is in doubt while the tagger is. |
| 9939, 9411, 13647 | False drops | The tagger's evidence was overrun during a stall. The runs were guessed at, and took packets of runs 4 s later. | Nothing is proved on the first link up to the last packet that a guess took. |
| 10550, 11728, 14121 | Missed injections | A replay dropped strays that were "older than the last verdict" by the wall clock, which had stepped. | It drops those that come before a round which is saved. No clock is read. |
| 4731 | A missed injection, from that fix | A doubtful packet always became a stray, even from an undecided block, and was then dropped with the old ones. | It also keeps its block from being clean. |
| 15823, 41733 | Missed injections | The record of an exit's lost log began when it ended; and an exit that kept old settings for 6 s left no record. | The judge makes the record, from the last thing known. |
| 17724, 26944, 66614 | False reroutes | A packet held by a paused tap was dated when it came out, so taps that had been blind when it passed them counted as watching. | It carries its earliest time up the chain. |
| 51960 | A reroute read as an injection 4 s late | Extra packets of different times were merged into one segment. | They keep their times. |
| 50542 | A false injection in an exact replay | A run that adds up keeps the order below it, and one read in full had its tap's order. The replay read different runs in full, so the checkpoint's count cut the run elsewhere. | Both keep the order below. |
| 9762 | A false injection | A replay rebuilt an altered packet as two, and skipped one too few. | The one rule. |
| 17310 | An injection in a block 3 s older | It had overtaken a stall. | It is a stray. |
| 1541, 34717 | An injection that no verdict told of | Its block was tampered anyway, and a finding hid the doubt. | A stray counts it. |
| 2598, 6490, 17385 | Stale reads | A stream took its first segment to be its oldest. | It keeps the least time of all. |
| 15662, 3121 | Stale by 80 to 220 ms | An injection stood in for a drop until the block's MAC failed. To hold freshness back for every unchecked run would cost up to 1.5 s. | Such a stray lasts until it was found. This narrows what freshness claims. |
| 41973, 60260 | Stale by 60 to 110 ms | A guessed run made a block look newer; a block in overrun runs was unknown until it closed. | Freshness waits for both. |
| 72104, 79167 | Stale reads | Of the strays that waited between two runs, only the first held freshness back. | All do. |
| 86987 | One injection reported twice | It was a stray the first time, and in a block in the replay. | That block is `late_or_injected`. |
| 6118, 80022 | `late_or_injected` for 30 s after a move | A checkpoint held only 1,024 of a hop's recent losses. | It holds 16,384. More than that still costs the 30 s. |
| 141379 | False drops | A replay could not rebuild runs that it was to discard, as their evidence had gone, and discarded later ones in their place. | That tap counts as blind for all that was discarded. |
| 90157 | A modification read as a drop | Its altered form began the next run, which had a drop of its own and so added up. | The run after a loss on the first link is read in full. |
| 104625, 111596 | A tampered block lacked a finding | Lost evidence hid it, and a verdict has room for findings or a reason but not both. | A stray verdict follows, which says so. |
| 27523 | A tampered block lacked a finding | An injected copy took the place of a packet that the exit had lost. | The stray that says so follows an overflow too. |
| 207813 | An injection read as a reroute | A guessed run took the injected copy for its own packet. | Without sums or a MAC, nothing on the first link is proved. |
| `faults --only tagger_crash --attacks reroute` | Reroutes read as injections; one landed in an untouched block | The crashed tagger had never reported those packets, or its last run was cut by its marker and took one. The second cause is inferred. | Any extra packet is in doubt while the tagger is blind. Findings that no sum or MAC places in their block become strays. |
| 9535 | A stray dated hours off | A time on the tagger's clock was compared with one on the verifier's. | |
| 22500, 27872 | The cluster stopped for good | A wiped ledger node offered group 0 a blank replica once. A full disk took it away again. | The offer stands. |
| 21211, 38151 | A tap kept old settings for over 15 s | It waited 10 s for an election at each node that had left group 0. | Such a node says so. |
| Found by reading | Packets with no verdict | A chain's first log was lost before any verifier had read it. | A log's id says whether it follows another. |
| `bench detect`, 1 in 582,383 | A clean block had an altered packet | Of two identical packets, the first took the copy that arrived. | The order below decides. |

Where a row names several seeds, the first was traced and the rest went with its fix. The causes of 5612, 9762, 2598 and 9535
were read from the faults and the code, not traced. The fixes for 11721, the clock step, the exit's record, the first log, the identical packets and the controller's part have
scripted tests. The rest were checked by running their seeds on the build that had failed, or on a later one, where a seed
no longer plays out the same; for those only the long runs are evidence.

## Wrong guesses

- That checkpoints which name packets would cure most seeds. Most had nothing to do with checkpoints.
- That the tightened checks had found 20 more missed injections. The audit had let an injection take a neighbouring block's
  finding, and the lack moved down the chain of blocks to an innocent one.
- That seed 49686, a packet with no verdict, was the product's. Two connections had one 32-bit tag, which
  [src/verify/README.md](../src/verify/README.md#connections-and-flows) allows, and the audit had used the wrong key to look for that.

## Three later fixes

Each has a scripted test that failed first.

| Symptom | Cause | Options | Fix |
|---|---|---|---|
| A reroute read as an injection after a tagger's crash, in most runs of ten crashes | The crash took the evidence for runs that were already reported. They were guessed at, and a guess leaves out a ghost. | | A ghost beside a guess proves nothing. |
| Freshness overstated, by 0.44 s in seed 94315 | A forged packet of a flow that had ended stood in for a dropped one, and made its block look recent. | Sending each run's sum would make the timing decoration. Holding freshness back by a block would show healthy chains as behind. | A run has the sum of its connection tags: 6 bytes, only on chains with flows of their own. It says nothing of contents. |
| The record of an exit's lost log had no length | Its start was the last verdict's wall time, which had since stepped back. | Saving a monotonic time would need a new format. | It starts no later than the tagger's last run before the cursor. The simulator's allowance is gone. |

## What is still open

- A drop and an injection in one run on the first link, of one connection or on a chain that is one flow, are seen only through
  the MAC. If the tagger's sums are lost within that second and the block is tampered for another reason, its findings lack those two.
- [Identical packets](identical-packets.md) can be mistaken for each other.
- Where an extra packet is placed can depend on the clocks within 100 ms, so a replay's count can still differ by one. No seed
  has shown it.

## A first log that nobody read

A tagger says whether its log follows another, and knew that only from its own disk. If it lost the disk before any verifier had
read a new chain, the lost blocks got no record. Comparing the log's start with when the chain was added leans on two wall clocks.
Doubting every chain that a tap learns at its start would put a false record on each chain of a new cluster. So group 0 commits
each start of a tagger or exit before it tells the tap anything, in one command for all that wait, and remembers which chains an
earlier process may have served. My first version raised the state's revision, which a replica of the last release does not, so a
tap upgraded before the ledgers made them differ for good. A review found that, and a start now raises none.
