# Checking the promises on real processes

## The problem

The simulator runs the real logic, but not the real sockets, RocksDB, HTTP or scheduler. `faults` holds real processes
to the promises from outside, and was written from the requirements and the docs. [promises.md](../lab/promises.md)
has the checks.

## Method

| Question | Options | Chosen |
|---|---|---|
| How to cut nodes off | Namespaces with nftables need privileges, and on loopback all callers share an address. | A TCP relay that asks the kernel whose each connection is. It holds bytes and delivers them late, as TCP does. |
| How to see an early acknowledgement | SIGKILL keeps unsynced writes, so a re-read alone proves little. | Also pause four of six ledger nodes: no block that ends meanwhile may be shown. Groups of one replica fail this, which is the planted case. |
| How strict "stale" is | The checker allowed 3 s after "current". | Each page's own `age_ms`, with 50 ms of slack. That found bug 1. |
| One fault at a time, or several | One at a time gives times by kind. | Both. Bugs 3 and 4 need two faults at once. |

## Bugs in the product

1. **Strays in the settled past.** A replay without a witness's old log reported packets of clean blocks as `tap_blind`
   strays, dated up to 9 s before what readers had been told was complete. Now those older than any undecided block are
   left out, and the rest are dated up to the replay. They cannot all be left out, since one may be an injection that
   no verdict shows. So an unverifiable stray can still repeat a packet that has a verdict.
2. **A reroute around a paused witness read as an injection in an untouched block,** and a drop in its own. The packet
   took on the time of the run that it overtook. The first fix, placing it after that run, left one case in three runs;
   a run now also reaches to the times of the packets placed in it. The rig's paused taps stamp packets when they wake,
   not when the kernel got them, so only a live test shows this.
3. **A dead tap's losses read as drops and reroutes,** up to 380 false `tampered` verdicts a run. A new owner's
   checkpoint dated each hop by the latest of all the logs, and so forgot that a tap had been down. It took a tap's
   outage, a replay across it, and then a rewind or a second move.
4. **An injection was reported twice** after the same steps: the doubt that a lost log casts on all the others was lost
   at the rewind.
5. **Group 0 never came back** after a power cut that emptied two disks, one of them on a node that had joined it by a
   move. The simulator found the same deadlock. With its fix, that seed and six more such power cuts passed.

## Bugs in the checker

- It excused every tampering in the minute before a tagger's restart, which is most of a short run. Now only the time
  that the open-ended record can stand for is excused.
- It raised false alarms by judging a pool's count before its connections' blocks had their truth or had been read,
  and by taking the findings rescued from a dead tagger's open blocks for inventions.
- The probes were calls at first, whose 1 s blocks were too coarse to time a failover.

## A second look at the checks

Every change to a test or checker since 0.1.0 was read again by a model that had written none of them.

| Change | Finding | Done |
|---|---|---|
| `strip_timing` restores the packets' order too | The test had failed, and its replacement is weaker. With the tagger's order kept, dense traffic stays clean: 1,336 of 1,488 blocks at 20,000 packets/s with the input's times. 0.1.0 does so too: evenly spaced, 493 of 1,499 blocks at 20,000 packets/s. Keeping a whole chain in order would end it, but every packet would then wait behind every carrier; that was not built then. | Documented, and since [fixed](../lab/promises.md#with-the-timing-wiped-out). |
| The station follows an altered packet on | If the lab then held or lost it, or it vanished from a spread chain, any verdict passed, even `clean`. | Tightened: it must be reported. |
| The simulator stretches strays of 0 packets after a clock step | Far wider than [its one case](simulator.md#where-the-checks-were-wrong) | Tightened |
| The lingering test reads the constant | It would pass with any value. | It holds the documented 3 s. |
| A spread chain's packet that took over 1.1 s is unsure | It also excuses a false `drop` by a paused tap. The home machine cannot tell whose delay it was. | Kept and documented |
| `untold_ms` counts a reader's own warning | It cannot be compared with the older figures below. | Documented |
| A stray may name an altered or rerouted packet once | True, and its own block is still checked. A packet named in both places passes. | Kept |

The rest were as strict as before, or stricter.

## Still open

- **An injection on an idle chain can vanish.** Once, both taps that had logged it restarted before a verifier read
  them. No block was there to be `tap_blind`, so nothing recorded the gap. The run reported `false_clean`.
- Once, with `--flows connection` and 15,000 flows, a packet was shown in another connection's flow, as when two share
  a 32-bit tag. That is a documented limit, but the run reported `block_skipped`.
- At a load average of 117, three runs on the code before the fixes to bugs 3 and 4 ended with their busiest chain
  behind for over 30 s. The cause was not found, and the same seeds passed afterwards.
- In the first half second after taps start, some reroutes are reported without their kind.

## Figures

From a shared 32-core machine, so the times are upper bounds.

| Code | Runs with `--overlap` | Runs with violations |
|---|---|---|
| Before any fix | 4 | 4 |
| With 1 and 2 fixed | 26 | 12 |
| With 3 fixed | 11 | 3: bug 4, bug 5 and a false alarm |
| With 4 fixed | 4 | 0 |

Each had 37 to 55 faults. One fault at a time, in milliseconds, the worst of one or two of each kind:

| Figure | Target | Load average 20 to 50 (`--seed 2 --seconds 180`) | About 115 (`--seed 7 --seconds 300`) |
|---|---|---|---|
| Traffic stopped by a tap's crash | 1,000 | 37 | 194 |
| The same with the rest down | 1,000 | 27 | 288 |
| Traffic stopped by other nodes' faults | none | 8 | 143 |
| A new verdict after a leader's kill | 1,000 | 793 | a gap of 902, but readers current after 6,160 |
| Readers current after a verifier's kill | 5,000 | 1,599 | 6,300 |
| The same after a power cut | | 497 to 861 | 6,389 to 14,783 |
| A block with neither verdict nor warning | 2,000 | **2,382**, leaving out bug 1 | **2,438** |
| The same behind a paused gateway | 2,000 | **3,172** | **3,276** |
| Other tenants' slowest verdict in a flood | 2,000 | **2,099** | **3,740** |

The warning comes late because a stream's statuses are up to 500 ms apart, and a paused gateway sends none. Slow
chains' verdicts take about 1.8 s with no fault, so a flood on their taps has little room.

In the 300 s run a real Prometheus had the project's alert rules. `Tampering`, `CoverageLow`, `NodeRestarting` and
`VerdictsBehind` fired, each rightly. The other seven did not: most wait longer than these faults last, so this run
says nothing about them. [The drill](operating.md#alerts) does.

## On separate machines

One run of `fleet --audit`, on 11 machines since a twelfth could not be had: three power cuts of ledger hosts (two of
all five), two partitions, slow disks, a pause, and a power cut of a server. No machine was destroyed. The hosts'
summaries hold 35,311 blocks, 42,628 verdicts re-read and no violation. Of 2,596 tamperings, 2,592 were reported
exactly, one was in a block of unknown contents, and three drops on spread chains were in tampered blocks whose
findings the checker could not match to them.

## The last run of 0.1.0 on one machine

At `a201688`, `faults --seconds 100` with seed 31, and with `--overlap` on seeds 32 and 33, side by side with other work:
271 faults, 25,274 blocks and no violation. The slowest recoveries were 3.3, 10.3 and 7.9 s.

## The runs at `08683e3`

`faults --seconds 200`, five runs side by side on 3 to 8 cores each of a shared machine. None was repeated.

| Flags | Faults | Blocks | Violations | Slowest recovery | Tamperings: done, exact, misreported, excused |
|---|---|---|---|---|---|
| `--seed 61` | 71 | 7,796 | 0 | 3.1 s | 1,225, 1,208, 0, 17 |
| `--seed 62 --overlap` | 249 | 37,252 | 0 | 5.8 s | 1,205, 1,017, 4, 184 |
| `--seed 63 --rate 60000 --chains 100` | 60 | 365,613 | 0 | 4.9 s | 17,035, 16,558, 73, 404 |
| `--seed 64 --overlap --rate 20000 --chains 40` | 249 | 112,955 | 0 | 9.3 s | 5,772, 4,564, 50, 1,158 |
| `--seed 65 --jam 200ms --tamper-connections 0.001` | 70 | 31,403 | **1** | 4.1 s | 1,535, 1,483, 3, 49 |

No packet was left without a verdict, and the jammed run had no clean block. Most of the misreports that were listed are
a modification or a reroute told as a drop.

These promises are only timed, and fail no run. The figures are in milliseconds, the worst of one or two of each kind.

| Figure | Target | Seed 61 | Seed 63 | Seed 65 |
|---|---|---|---|---|
| Traffic stopped by a tap's crash, with the rest up or down | 1,000 | 38 | 37 | 33 |
| Traffic stopped by other nodes' faults | none | 10 | 13 | 20 |
| Readers current after a verifier's kill | 5,000 | 1,499 | 1,870 | 1,574 |
| A block with neither verdict nor warning | 2,000 | 1,968 | 1,974 | 1,967 |
| Other tenants' slowest verdict in a flood | 2,000 | 1,775 | **2,732** | **2,667** |

In seeds 63 and 65 untouched chains were as late during faults other than the flood, so it is not shown to be the cause.

### The violation: a reroute as its tagger dies

    false_tampered: chain-4 block 188, 56 packets: tampered reroute 1 at dpi

The tagger was killed 0.6 s after that block ended, and its evidence was lost. To narrow it down, six more runs used
`faults --only tagger_crash --attacks reroute --tamper 0.003 --seconds 90`: seeds 76 and 77, and 72 to 75 with
`--jam 200ms`. **All six failed**, with 18 `false_tampered` in 228 crashes and 21,956 blocks. Two runs of 50 s on seed 66,
one of them jammed, had none. 0.1.0 showed both forms on that seed, jammed.

| Form | Cases | Likely cause |
|---|---|---|
| A stray verdict says `inject` at `firewall>ids` | 16, with or without jamming | The packet was sent around the firewall, and the tagger died before it reported it. The first log that holds it is then the IDS's. The tampering is real, but the kind is wrong. |
| An untouched block says `reroute` | 1, and seed 65's; both jammed | Such a packet skipped the jammed link and overtook the last reported block. With no entry in the tagger's log, it was dealt to that block as an extra packet. |

One more was counted but not listed. The causes are read from the code and the verdicts, not traced.
The verifier was then changed for both.

## The runs at `6f6e488`

The same machine and checker, after those changes. "Aimed" is the `--only tagger_crash` command above.

| Flags | Faults | Blocks | Violations | Slowest recovery |
|---|---|---|---|---|
| `--seed 81` | 72 | 36,821 | 0 | 3.8 s |
| `--seed 82 --overlap` | 246 | 7,626 | 0 | 12.6 s |
| `--seed 83 --rate 60000 --chains 100` | 57 | 92,604 | 0 | 4.1 s |
| `--seed 65 --jam 200ms --tamper-connections 0.001` | 67 | 29,920 | 0 | 4.5 s |
| Aimed and jammed, seeds 72 and 73 | 68 | 7,000 | **1** | 4.9 s |
| Aimed, seeds 76 and 77 | 93 | 7,199 | **1** | 3.8 s |

In seeds 81, 83 and 65, a tap's crash stopped traffic for at most 60 ms, readers were current within 3.3 s of a verifier's
kill, and no block went 2 s with neither verdict nor warning. Other tenants' slowest verdict in a flood took **2.2 to
2.5 s**, against a target of 2 s; untouched chains took up to 4.8 s during other faults.

The changes cost findings: on aimed seeds 76 and 77, reroutes excused by unknown contents rose from 40 of 1,882 to 147 of
1,887.

- **Seed 72 looks like the first form again, and is not fixed:** `block 6, 40 packets: tampered inject 1 at firewall>ids`, a stray
  of the dead tagger's log. The same finding also appears among that run's misreports.
- **Seed 76 is probably the checker's:** `block 5, 87 packets: tampered reroute 1 at ids`, with a stray 0.5 s later that
  names the same connection and hop. Strays are judged first and took the earliest packet that fitted, which could be
  the block's. A test shows that false alarm. The run's truth was not kept, so a packet reported twice is not ruled out.
  A stray now takes the nearest packet, and the same test shows that a double report is still caught. With that checker,
  aimed seeds 76 and 91 to 95 had no violation in 277 crashes and 22,003 blocks.

### Not run on separate machines then

The provider refused 13 machines, and ten minutes later 12 small ones. So neither commit met a real power loss, slow
disks or a partition of a real network. [The closing check](#the-closing-check) of 0.2.0 had all three.

## The runs for 0.2.0

All were on 4 cores of a shared machine, beside each other and beside builds. A request for 12 machines was refused
again; [a later one](#the-closing-check) was granted.

### Three wrong verdicts that `faults` never showed

Each accused an untouched block, and each now has a test in `tests/verify/verdicts/overload_test.cc` that fails without its fix.

| Symptom | Found by | Cause |
|---|---|---|
| A reroute read as a drop in its own block, and as a reroute 0.5 to 1.5 s later | `overload.py pause` on all taps with `--rate 50000 --tamper 0.002 --attacks reroute`: 2 of 8 runs, then 0 of 24 | Another rerouted packet had overtaken the paused tap, and stood just ahead of it. A ghost is placed after the packet that it followed, so it went into that one's run, a second late. Traced twice with temporary prints. |
| A drop in a block that never held the packet: two drops in a block of one | Stopping the lab, below | The firewall had let the packet go after it was counted as blocked. It was then dealt like an injection, to the open block. It is now a stray. |
| An `inject` just after a `tap_overflow` block | `overload.py pause` with all attacks: 1 of 16 runs, then 0 of 7 | An overflow excuses all of a run's losses, but sent a ghost to the strays only from 100 ms before it. A packet altered earlier in the run fell between. The live case was not traced; the rig repeats the symptom. |

The first fix ignored every ghost that a run had taken. Behind a blind witness all packets are such ghosts, and in order, so
it was too wide, and is the likely cause of a false reroute on simulator seed 558. It now ignores only rerouted ones.

The case that was listed as known, a reroute that is also an `inject` on the first link, did not recur in 75 paused runs
with reroutes. Its cause is still unconfirmed.

### The stray drops were the checker's

Stopping only the lab for 1.5 s, and a millisecond later for 3.3 s, gave 79 `false_tampered` and 2 `false_clean` in three
runs of `bench cluster --servers 1 --rate 20000 --tamper 0.002`. The packets were real. In the plainest case the record has a
drop on `firewall>ids` of a packet that left at 33.36 s, its block shows policy drops, and a stray names that drop at
38.23 s, when the firewall let it go.

| Gap | Now |
|---|---|
| No packet was sought behind a stray | One is, exactly. Tests show that another place, connection or time, or a second report, is still caught. |
| A packet that the firewall held, and a link then dropped, could not count as blocked | It may, and its drop must still be reported. |
| A packet that a link held past the limit, and the firewall then blocked, had to count as blocked | It is unsure, as any other that was held so long. |
| An injection or reroute that the lab held for 5 s was dated before the hold | It is dated by its release. |

With these and the second fix above, ten such runs at 10,000 packets/s had 37 strays with a drop or a modification, and
no violation. The second and third gaps can each give a `policy_count`, but no run here did, and the fleet's one
case left no record. A stop between the station's reading of its clock and its send would still hide a hold.

### `faults`

| Commit | Flags | Faults | Blocks | Violations | Slowest recovery |
|---|---|---|---|---|---|
| `a0eefa4` | `--seed 101 --seconds 200` | 60 | 7,053 | 0 | 5.5 s |
| | `--seed 102 --seconds 200 --overlap` | 225 | 57,355 | 0 | 13.3 s |
| | `--seed 103 --seconds 150 --rate 30000 --chains 60` | 7 | 47,524 | **1** | 33.5 s |
| | `--seed 104 --seconds 150 --overlap --tamper 0.004` | 165 | 14,522 | 0 | 12.3 s |
| `24993cd` | Seed 103 again | 7 | 43,926 | **1** | 32.9 s |
| | `--seed 105 --seconds 200` | 66 | 32,863 | 0 | 4.1 s |
| | `--seed 106 --seconds 150 --jam 200ms --tamper-connections 0.001`; none clean | 41 | 60,214 | 0 | 9.7 s |
| | `--seed 107 --seconds 90 --only tagger_crash --attacks reroute --tamper 0.003` | 33 | 3,097 | 0 | 3.9 s |
| | `--seconds 100 --overlap --tamper 0.002`, one attack each, seeds 111 to 115 | 588 | 131,986 | 0 | 15.2 s |
| `f27ac17` and the narrower fix | Seed 103 a third time, with none of these runs beside it | 42 | 141,229 | 0 | 11.2 s |
| `0fad303` | `--seed 120 --seconds 130 --overlap` | 154 | 4,542 | 0 | 8.0 s |

Both violations are `no_recovery` after `move_new_owner_killed`: the busiest chain was behind, or kept falling behind,
for 30 s. Those runs also ended with 2,116 and 18 packets still unjudged, of which readers were warned. No verdict was wrong.
All the busy chains were late then, and as late in spells with no fault, so I take it for want of CPU. The busier a chain, the later
it was. A hop asks for one differing run in each round trip, which would explain that, but **it was not traced**. The
third run does not clear the first two, since both its load and its code differ.

| Figure, in milliseconds | Target | Seed 101 | 105 | 106 | 103, third run |
|---|---|---|---|---|---|
| Traffic stopped by a tap's crash | 1,000 | 432 | 135 | 56 | 51 |
| Readers current after a verifier's kill | 5,000 | 1,527 | 1,565 | **5,261** | 2,038 |
| A block with neither verdict nor warning | 2,000 | 1,973 | 1,967 | 1,970 | 1,975 |
| Other tenants' slowest verdict in a flood | 2,000 | **2,265** | 1,839 | **2,635** | **2,677** |

### What `faults` does not read

A throwaway client in Python sent its own packets, played a link and a function, and read the HTTP API. Meanwhile it killed or
paused ledgers, verifiers and gateways, up to all at once, and removed a busy chain. Four runs had 140 faults, 4,008
verdicts and 586 tamperings, and broke none of these:

- Blocks add up to the packets sent, on the removed chain too, and the findings are exactly what was done. That includes
  injections on an idle chain.
- No verdict comes for a time that an earlier page's `age_ms` had covered.
- Reads by `verdict`, by `flow`, and backwards with `last` and `before` agree with the whole list.
- Every tampered verdict is in an incident, on a feed that was resumed every few seconds on either gateway.
- Another tenant's token sees nothing, a rotated one stays dead after a restart, and malformed parameters get a 400.

Retention, inserting a function, and a cut-off gateway's 31 s were not checked from outside.

## The closing check

Made at `d3037fb` by a model that had written none of the code. Each run was made once.

### Twelve machines

    fleet init --count 12 --control-hosts 6 --ledgers 5 --gateways 3 --verifier-pool 3 --spread 6 --spread-max-delay 15ms \
        --rate 20000 --max-chain-rate 3000 --chains 60 --tamper 0.0005 --strays 1 --seconds 215 --audit --seed 1913
    fleet run --patience 10s

Six machines of 1 core held the ledgers, gateways and verifiers, and six of 2 cores a server each. These came in turn, under traffic:

- Power losses of 3 s, which drop unsynced writes: of one ledger machine, of all six control machines, and later of a server.
- Two ledger machines cut off for 8 s, and two others one way.
- All control disks held to 20 operations a second for 8 s, and a ledger machine paused for 6 s.
- The clock of one ledger and verifier machine stepped 60 s forward for 8 s, and another's back.
- A ledger and verifier machine destroyed, and replaced 48 s later from the founding copy of its disk.

| Blocks; verdicts read again | Violations | Tamperings: done, exact, excused | Timely coverage | Slowest verdict; longest spell behind |
|---|---|---|---|---|
| 43,731; 48,480 | **6** `stale_read` | 3,081, 3,079, 2 | 94.5% | 6.5 s; 4.9 s |

**The six are a bug in the product, open at that commit.** Each is an injection on an idle chain, dated 62 to 72 ms before a time to which a page
had called the list complete. Until a manifest comes, strays are dated by the verifier's wall clock, and all else by the
tagger's. Idle chains' strays seemed about 70 ms slower than other chains' throughout, so I take the clocks to have differed by that. It
showed only while the disks were slow, since an age under 1 s is otherwise shared with slower chains. No verdict was lost.
On one machine, with only the verifiers' wall clocks 5 s slow, `faults --seed 207 --seconds 15 --only follower_kill --strays 3`
gave 60 `stale_read`.

### One machine

`faults`, on five cores a run and at most four runs at once.

| Flags | Faults | Blocks | Violations | Slowest recovery | Tamperings: done, misreported, excused |
|---|---|---|---|---|---|
| `--seed 201 --seconds 200` | 71 | 8,411 | 0 | 3.3 s | 1,239, 4, 38 |
| `--seed 202 --seconds 200 --overlap` | 260 | 78,552 | 0 | 7.5 s | 1,153, 4, 188 |
| `--seed 203 --seconds 200 --rate 60000 --chains 100` | 58 | 782,543 | 0 | 7.9 s | 16,740, 65, 396 |
| `--seed 204 --seconds 200 --jam 200ms --tamper-connections 0.001`; none clean | 54 | 6,769 | 0 | 16.8 s | 2,450, 3, 43 |
| `--seed 205 --seconds 120 --only tagger_crash --attacks reroute --tamper 0.003` | 68 | 4,620 | 0 | 4.4 s | 1,480, 0, 175 |
| `--seed 206 --seconds 120 --only flood` | 28 | 5,209 | 0 | 1.2 s | 721, 0, 2 |
| `--seed 103 --seconds 150 --rate 30000 --chains 60` | 48 | 151,927 | **2** | 4.3 s | 6,620, 35, 145 |

**Seed 103's two are the checker's**, a `packet_count` and a `block_skipped` for one packet that was shown in another
connection's flow. Under the key in the tagger's cache the two connections have the same tag, which is a
[documented limit](../src/verify/README.md#connections-and-flows). The run had rotated that key, and the checker read keys only at the start.
Its earlier `no_recovery` did not recur.

| Figure, in milliseconds | Target | Seed 201 | 203 | 204 | 103 | 206 |
|---|---|---|---|---|---|---|
| Traffic stopped by a tap's crash; with its disk emptied | 1,000 | 43; 171 | 53; 184 | 37; 145 | 39; 48 | |
| Traffic stopped by other faults | none | 24 | 23 | 13 | 16 | 17 |
| Readers current after a verifier's kill | 5,000 | 1,638 | 3,977 | 4,032 | 1,650 | |
| A block with neither verdict nor warning | 2,000 | 1,967 | **2,164** | 1,970 | 1,967 | 1,965 |
| Other tenants' slowest verdict in a flood | 2,000 | 1,816 | **3,263** | **2,826** | **2,190** | **2,043** |
| An untouched chain's slowest verdict in any fault | | 3,256 | 3,263 | 3,452 | 2,425 | 2,043 |

The 2,164 came with all but the taps killed. Seed 203's floods also gave 2,004.

**Jamming makes a chain late with no fault and with CPU to spare.** Seed 204's busiest chain was behind for 13 and 15.5 s.
`bench cluster --seed 204 --seconds 60 --rate 3000 --chains 10 --servers 2 --jam 200ms --tamper 0.001 --tamper-connections 0.001`
took 0.46 cores, and that chain was behind for 15.7 s; 65% of verdicts came within 2 s, and the slowest after 5.9 s. Readers were told, and
none was wrong. That fits the guess above of one differing run in each round trip, which is still not traced.

### By promise

Two runs of `bench cluster --seconds 30 --servers 2` had no faults: seed 209 with `--rate 60000 --chains 100`, and seed 208 with
`--rate 20000 --chains 40 --restamp 200ms`.

| Promise | At `d3037fb` |
|---|---|
| 1. Zero bytes | No packet changed, invented or reordered. Added delay in seed 209 was **3.06 ms** at p99 and 3.17 at p99.9, against a `max_delay` of 3. |
| 2. One verdict a block | Held, with no packet left unjudged. But **111 of 30,403** tamperings on one machine had a wrong kind or hop, mostly told as drops. |
| 3. Clean is earned | No false `clean`, and none at all when jammed or restamped |
| 4. Tampered is proven | No false `tampered` |
| 5. Saved means saved | None lost or changed, through real power losses too |
| 6. In order and on time | In order. Seed 209 had every verdict within 2 s. **Broken** by the six strays, and by warnings up to 164 ms late. |
| 7. Moves are seamless | Held |
| 8. Traffic comes first | Held |
| 9. Tenants are apart | No access across tenants. **Missed** for floods. |

Not checked: faults at a fleet's full load; retention; a full disk; a stepped clock on a server; a destroyed server; that the
replaced ledger caught up; the odds of 2^-32; and what the server that lost power had sent before, since its record went with it.

### After the fix to strays' dates

Made at `b524c7d`, again by a model that had written none of the code. Each run was made once.

| Run | Blocks | Violations | Tamperings: done, misreported, excused |
|---|---|---|---|
| Twelve machines, with the same flags, seed and faults | 41,014 | 0 | 3,115, 0, 1 |
| Seed 207 as above, with the verifiers' wall clocks 5 s slow | 791 | 0 | 184, 0, 8 |
| `faults --seed 301 --seconds 170`: 59 faults, slowest recovery 3.4 s | 6,335 | 0 | 1,021, 1, 23 |
| `faults --seed 302 --seconds 150 --overlap`: 189 faults, slowest recovery 6.2 s | 8,684 | 0 | 900, 4, 134 |

The new machines' clocks were not compared, so seed 207 is the direct test of the fix. Their timely coverage was 92.1%, and the slowest verdict
took 6.6 s. One server had 81%, and added **4.8 ms** at p99; the lab itself ran 4.6 ms late there. The five misreports were
modifications told as drops. In seed 302 a warning about a ledger's corrupted store came on stdout, before the JSON.

**The simulator's audit is looser than at `6809cc1` for an injection that a tap held.** With made-up histories and a hold of 10 s, it
still fails with no verdict, with only a doubted block of another flow, with a stray after the release, and with one count for two
injections. But any stray dated within the hold can excuse it, whatever its hop, and one `unverifiable` stray of 0 packets excused three.
That was already so within 3 s. Beyond 3 s a stray must now count each one, and seeds 700,001 to 720,000 all pass so. `faults` and `fleet` do not use this audit.

## The closing check of 0.3.0

Made by a model that had written none of the code. Each run was made once.

| Commit | Run | Faults | Blocks | Violations |
|---|---|---|---|---|
| `936b953` | Twelve machines, seed 9111 | 12 | 127,278 | **2** `false_clean`: ranges |
| | `--seed 9101 --seconds 200` | 63 | 5,945 | 0 |
| | `--seed 9102 --seconds 150 --overlap` | 181 | 5,894 | **2**: an envelope, and a late record |
| | Aimed, seed 9103, `--attacks envelope` | 36 | 2,456 | **1** `false_clean`: an envelope |
| | Aimed, seed 9104, `--attacks modify` | 38 | 2,442 | 0 |
| `4721efc` | `--seed 9121 --seconds 150 --overlap` | 171 | 39,738 | **1** `block_order`: the checker's |
| | `--seed 9122 --seconds 150 --rate 20000 --chains 40` | 37 | 29,559 | 0 |
| | `--seed 9123 --seconds 120 --jam 200ms --tamper-connections 0.001`; none clean | 39 | 4,362 | 0 |
| `2fafdc6` | Twelve machines, seed 9211 | 12 | 126,025 | **1** `false_clean`: a range |
| | Aimed for 90 s, seed 9131, `--attacks envelope` | 64 | 4,551 | 0 |
| | `--seed 9132 --seconds 120 --overlap` | 150 | 31,188 | **1** `false_clean`: a range |
| | `--seed 9201 --seconds 200` | 66 | 47,374 | **1** `wrong_finding` |
| | `--seed 9202 --seconds 150 --overlap` | 185 | 6,222 | **1** `wrong_finding` |
| | `--seed 9203 --seconds 120 --rate 20000 --chains 40` | 39 | 26,179 | 0 |

The rows with flags are `faults`, on a shared 32-core machine with load averages of 25 to 92. "Aimed" is `--seconds 50 --overlap --tamper 0.002
--only tagger_kill,tagger_crash,exit_pause,verifier_pause`. The twelve machines had twice the cores of the earlier ones, and
`--rate 60000 --max-chain-rate 8000 --chains 100 --repeats 0.005`. Their faults were as before, but no clock was stepped. A server was also
paused, and another cut off from the control machines. The destroyed ledger came back empty, and two others then lost power.

| Violation | What was seen | At `2fafdc6` |
|---|---|---|
| An envelope | It was changed on the first link, the tagger died before its evidence was read, and the block was clean. | Fixed |
| A late record | A reader was told that it was current up to 1.6 s before the open-ended record of a lost log came. The checker does not look for this. A script found 11 in 333 records. | Fixed: none in 273 |
| Ranges | Three began in a clean block, each `modify or drop` on the first link. In seed 9211 a block inside one was intact. Each harmed packet was reported. | Open |
| `block_order` | A flow went on after a verifier's skip and its record, as documented. The checker allows nothing after such a record. | Open |
| Seed 9202 | A modification at a block's end was told there, and as `drop or reroute` in the next block, in a replay after the exit died. | Open |
| Seed 9201 | An `inject` at `firewall>ids` fitted nothing that the lab did. That witness crashed 1.6 s later. | Not traced: the lab's record is not kept |

On the twelve machines at `2fafdc6`, all 7,176 tamperings were reported. Timely coverage was 86.3%, and the slowest verdict took 9.6 s. Chains
on one machine had **3.7 ms** added at p99, against a `max_delay` of 3, while the lab itself ran 3.6 ms late. A separate reader in Python read 139,062
verdicts again at the end. None had changed, filters agreed with the lists, and every tampered or excused block was in an incident. Every group ended with five healthy replicas.

Not checked: faults at a fleet's full load; stepped clocks; a full disk; retention; a destroyed server; what a stolen certificate can ask for; the odds of 2^-32;
and what the server that lost power had sent before.

## The closing check of taps in the kernel, 2027-01-06

Made by a model that had written none of the code, on a shared 32-core machine. Each run was made once. The first pass ended with `bfb52ae`, and the second began with `679633a`.

| Promise while nodes fail | Checked by |
|---|---|
| One verdict a block; clean is earned; tampered is proven; saved means saved; in order, or told that it is behind; seamless moves; tenants apart | `faults`, as [promises.md](../lab/promises.md) lists |
| New: packets flow past dead or paused kernel taps, but for those that the tagger held. Nothing is clean that passed a dead tap. | `faults` and the script below |
| New: what passes unlogged gets an `unverifiable` record, never `inject`. A tagger that gets SIGTERM loses nothing. | The script |
| New: a quiet chain's verdicts stay right when a neighbour carries its MAC | Both: every run had such verdicts |
| New: a server has one connection, and a change of settings still reaches its taps within 6 s when its verifier is dead or paused | The script |
| A follower misses nothing. Verdicts read again, filtered or exported are the same. Tampered and excused blocks are in incidents. | The script |

### `faults`

Taps are in the kernel unless the flags say otherwise. `HEAVY` is `--rate 40000 --chains 80 --servers 4`, at which a pause of 1 to 3 s fills
some rings. `HONEST` is `--tamper 0 --tamper-last 0 --strays 0 --loss 0`. Packets are those in judged blocks, and load averages are at the start and end.

| Commit | Seed | Flags | Faults | Blocks | Packets, millions | Load | Violations |
|---|---|---|---|---|---|---|---|
| `3d1a5b3` | 77001 | `--seconds 200` | 60 | 25,669 | 0.6 | 62, 117 | 0 |
| | 77002 | `--seconds 150 --overlap --servers 4 --chains 24 --rate 6000 --repeats 0.02` | 166 | 123,657 | 1.0 | 62, 129 | 0 |
| | 77003 | `--attach inline --seconds 150 --overlap --servers 4 --chains 24 --rate 6000` | 176 | 12,754 | 0.9 | 62, 130 | 0 |
| | 77005 | `--seconds 120 --overlap --servers 4 --rate 20000 --chains 40` | 134 | 84,190 | 2.5 | 117, 78 | 0 |
| | 77006 | `--attach inline --seconds 200` | 65 | 7,937 | 0.6 | 129, 81 | 0 |
| | 77007 | `--seconds 150 --overlap --tamper 0.004 --repeats 0` | 176 | 17,812 | 0.4 | 130, 75 | 0 |
| | 77009 | `--seconds 90 --overlap --restamp 200ms --chains 20` | 109 | 5,140 | 0.3 | 78, 86 | 0 |
| | 77010 | `--attach inline --seconds 90 --overlap --jam 200ms --tamper-connections 0.001` | 112 | 3,817 | 0.3 | 81, 86 | 0 |
| | 77011 | `--seconds 120 --only everything_kill,everything_pause,tagger_kill,tagger_pause,exit_kill,witness_pause --rate 10000` | 29 | 10,849 | 1.2 | 75, 88 | 0 |
| | 77012 | `--seconds 150 --overlap --servers 3 --chains 60 --rate 6000 --max-chain-rate 500 --tamper 0.002 --repeats 0.03` | 171 | 25,208 | 1.1 | 88, 92 | 0 |
| | 77013 | `--attach inline --seconds 150 --overlap --tamper 0.003 --repeats 0.03 --reorder 0.01` | 172 | 27,344 | 0.5 | 88, 54 | **2** `no_recovery`, **6** `unreadable` |
| | 77015 | `--seconds 120 --only tagger_crash,tagger_kill,exit_crash,witness_crash,verifier_crash,settings_change --overlap --tamper 0.003` | 174 | 12,655 | 0.4 | 92, 31 | 0 |
| | 77016 | `--seconds 120 --overlap HONEST --repeats 0.05` | 149 | 5,713 | 0.5 | 54, 43 | 0 |
| | 77017 | `--seconds 150 HEAVY` | 43 | 65,281 | 6.1 | 43, 16 | **1** `wrong_finding` |
| `bfb52ae` | 77018 | `--seconds 120 HEAVY --only everything_pause,witness_pause,exit_pause --tamper 0.002` | 25 | 58,682 | 4.9 | 22, 36 | **1,259** `block_skipped`, **2** `false_tampered`, **80** `packet_count`, **4** `wrong_finding` |
| | 77019 | `--seconds 120 --overlap --servers 4 --chains 24 --rate 6000 --repeats 0.02` | 146 | 51,420 | 0.9 | 22, 36 | 0 |
| | 77020 | `--seconds 70 HEAVY --only everything_pause HONEST` | 13 | 29,750 | 2.8 | 18, 43 | **90** `packet_count` |
| | 77021 | `--seconds 70 HEAVY --only everything_pause --tamper 0.002 --attacks drop --strays 0 --repeats 0` | 15 | 27,890 | 2.8 | 18, 38 | **4,956** `block_skipped`, **19** `packet_count`, **1** `wrong_finding` |
| `679633a` | 77201 | `--seconds 200` | 68 | 9,317 | 0.6 | 35, 33 | 0 |
| | 77202 | `--seconds 150 --overlap --servers 4 --chains 24 --rate 6000 --repeats 0.02` | 187 | 17,684 | 1.1 | 35, 49 | 0 |
| | 77203 | `--attach inline --seconds 150 --overlap --servers 4 --chains 24 --rate 6000` | 185 | 21,580 | 0.9 | 35, 49 | 0 |
| | 77204 | `--attach inline --seconds 150 --overlap --tamper 0.003 --repeats 0.03 --reorder 0.01` | 182 | 17,905 | 0.5 | 33, 38 | 0 |
| | 77205 | `--seconds 150 HEAVY` | 45 | 70,374 | 6.2 | 49, 29 | **1** `finding_missed`, **1** `wrong_finding` |
| | 77206 | `--seconds 150 --overlap --servers 3 --chains 60 --rate 6000 --max-chain-rate 500 --tamper 0.002 --repeats 0.03` | 182 | 25,855 | 1.1 | 49, 31 | 0 |
| | 77207 | `--seconds 90 --overlap --jam 200ms --tamper-connections 0.001` | 114 | 17,640 | 0.3 | 38, 22 | **1** `wrong_finding` |
| | 77208 | `--seconds 70 HEAVY --only everything_pause --tamper 0.002` | 10 | 34,808 | 2.9 | 29, 32 | **2** `false_tampered`, **3** `wrong_finding` |
| | 77209 | `--seconds 120 --overlap --servers 4 --rate 20000 --chains 40` | 154 | 29,455 | 2.5 | 31, 23 | 0 |
| | 77210 | `--attach inline --seconds 120` | 43 | 5,999 | 0.4 | 22, 18 | 0 |
| | 77211 | `--seconds 120 --overlap HONEST --repeats 0.05` | 148 | 19,206 | 0.5 | 32, 22 | 0 |
| `c829319` | 77403 | `--seconds 90 HEAVY --only everything_pause HONEST` | 19 | 41,905 | 3.7 | 14, 41 | 0 |
| | 77404 | `--seconds 120 --overlap --servers 4 --chains 24 --rate 6000 --repeats 0.02` | 140 | 53,818 | 0.8 | 14, 31 | **1** `no_recovery` |

No run had a false `clean`, a changed or lost verdict, or a stale read. No `HONEST` run had a tampered verdict. Of 84,857 tamperings, 946 were
`misreported` beside a tap's trouble, which fails no run; 762 of those were in seeds 77018, 77021 and 77208.
When jammed or restamped, chains were clean only where a neighbour carried their MAC, since the probes' timing is left alone.

### The script

A throwaway Python client ran 14 nodes and four chains on veths, at 2,000, 10, 1 and 0 packets/s, with two functions and every tap in the kernel.
It dropped, rerouted and injected packets, and read with the tenant's own commands. Meanwhile it killed, stopped or paused from one node to all.
Planted drops and a wrong kind were caught. In the runs with full rings, the busiest chain had 9,000 packets/s of 1,450 bytes, and pauses lasted 3 to 5 s.

| Commit | Seed | Harmed | Faults | Blocks | Packets | Load | Tamperings: done, told, excused | Violations |
|---|---|---|---|---|---|---|---|---|
| `3d1a5b3` | 77101 | All but taps | 13 | 2,038 | 113,994 | 45, 130 | 335, 335, 0 | 0 |
| | 77102 | Any | 14 | 2,541 | 180,696 | 45, 117 | 562, 456, 106 | 0 |
| | 77103 | All but taps | 33 | 4,569 | 328,112 | 113, 83 | 989, 989, 0 | 0 |
| | 77104 | Any | 34 | 4,964 | 394,001 | 83, 67 | 1,196, 1,083, 113 | 0 |
| | 77105 | Any | 35 | 4,882 | 388,575 | 67, 31 | 1,151, 986, 165 | 0 |
| `bfb52ae` | 77106 | Any | 24 | 3,742 | 287,064 | 22, 30 | 846, 800, 46 | 0 |
| | 77107 | Full rings | 9 | 1,187 | 638,153 | 28, 27 | 419, 371, 43 | **1** gap, **5** tamperings untold, **10** findings unmatched |
| `679633a` | 77301 | Full rings | 9 | 1,104 | 642,763 | 35, 29 | 419, 364, 27 | **5** gaps, **28** tamperings untold |
| | 77302 | Any | 30 | 4,117 | 331,074 | 29, 38 | 998, 862, 136 | 0 |
| | 77303 | All but taps | 28 | 3,693 | 264,572 | 38, 34 | 796, 796, 0 | 0 |
| `c829319` | 77401 | Full rings | 10 | 1,295 | 729,874 | 21, 18 | 486, 436, 50 | 0 |
| | 77402 | Full rings | 10 | 1,241 | 734,719 | 21, 21 | 516, 407, 109 | 0 |

In seed 77107 the script could not yet match a finding that names no connection. The unmatched ones that were listed are such, and at least one untold
injection was told so. Later runs match them by kind, hop and time. A new key took effect within 0.4 s behind a dead or paused verifier.

### The violations

| Seeds | What was seen | Whose | At `c829319` |
|---|---|---|---|
| 77107, 77301 | All of a chain's taps were paused until their rings were full. Packets then passed with no verdict, 20,623 in one gap, and tampering among them went untold. An unlogged packet was reported only if a later tap had logged it. | The product's | Fixed: none in seven such pauses |
| 77018, 77020, 77021: `block_skipped`, `packet_count` | The checker wants every packet in a block, even one that a full tagger's ring let pass. One chain's missing packets were in `tap_overflow` strays. Others may be the gap above. | Partly the checker's | Open |
| 77017, 77018, 77021, 77208: `wrong_finding`, `false_tampered` | Tampering met a full ring, and a finding had a wrong kind or count, or fitted nothing. In 77017 a modification seems to be told as a sure `inject`. The false verdicts are three stray injections and a reroute. | Probably the product's. The checker may have given a true act to a finding that names no connection. | Open |
| 77205 | A second act on a stream of identical packets, a modification, was told as a sure `drop`. | The product's | Open |
| 77207 | In a replay after a verifier's kill, a stray `inject` came beside a `modify` of the same connection and hop. | Probably the product's: told twice | Open |
| 77404 | A ledger with a corrupted store exited at every start with "the log of group 0 is damaged", and never set the store aside. The others served, and its replicas moved after 30 s. | The product's | Open |
| 77013 | A corrupted table lay unread until the lab had emptied two more disks. With three of five damaged, a group refused reads for good, which the promise allows. | The checker's | Open |

The lab keeps no record of its acts, so the causes of wrong findings are read from the verdicts, not traced.

These times fail no run. After a pause of every node, a block had neither verdict nor warning for up to **2.8 s**. Untouched chains' verdicts took up to
**5.5 s** during a fault. In seed 77002, at a load of up to 129, the busiest chain was behind for 57 s, and its readers were told.

### Ten machines

The code's author made this run at `679633a`, on machines of 8 cores with taps in the kernel.

    fleet init --count 10 --control-hosts 5 --ledgers 5 --gateways 3 --verifier-pool 3 --servers 4 --spread 6 --spread-max-delay 15ms \
        --rate 60000 --max-chain-rate 8000 --chains 100 --repeats 0.005 --tamper 0.0005 --strays 1 --seconds 130 --audit --seed 77211

Two ledger machines were cut off for 8 s, two one way for 8 s, and one was paused for 6 s. There were two power losses of 3 s. A server was cut off from
the control machines for 6 s, and one disk was held to 20 operations a second. The 91,526 blocks had no violation, and all 6,664 tamperings were reported.
Timely coverage was 88.8%, and the slowest verdict took 9.3 s.

Not checked: faults at a fleet's full load; stepped clocks; a full disk; retention; a destroyed server; stolen or expelled servers; the odds of 2^-32; `max_delay`;
functions with permissions, or interfaces made anew, during faults; the number of a server's connections; and other kernels.
