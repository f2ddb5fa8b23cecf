# Consensus that survives an old disk

The rules as they stand are in [src/raft/README.md](../src/raft/README.md). This is how they were reached. Real
timings come from one shared 32-core VM with a load average of about 50, and all five replicas on one virtual disk.

## The problem

Raft assumes that a disk never forgets. We promise more: a minority of disks may come back old or empty. An old disk
looks like a good one, so the replica may have forgotten votes and acknowledgements that others still count on.

The starting design reported that Debian's libraft 0.15 fails four schedules and that etcd 3.4 loses 20 of 20 writes in
one of them (not our own runs). So the core is ours, and those four are the first tests in
`tests/raft/schedules_test.cc`.

## The restart rule

The starting design's rule was untested: a restarted replica asks enough others to meet every majority (three of the
other four), adopts the highest term and the best log, and then counts again. We modelled it and its rivals in spin
before writing the core (`lab/models/check.sh REPLICAS CANDIDATES TERMS ENTRIES RESTARTS [RULE]`; all still run).
The sizes in this table leave out CANDIDATES, which was every replica. Its winner had a hole, which [a roll call](#answers-from-different-times)
has closed since.

| Rule | Size | Result |
|---|---|---|
| Trust the disk (`PLAIN_RAFT`) | 3 2 2 3 | loses a write, after 2,215 states |
| No vote while recovering, but acknowledgements count (`ACKS_COUNT`) | 3 2 2 3 | loses a write, 63,641 |
| Count again once it has the leader's whole log (`NO_BARRIER`) | 3 2 2 3 | loses a write, 99,480 |
| Ask enough peers and copy the best (`ASK_PEERS`) | 5 2 1 1 | loses a write, 470,092 |
| After a power cut, all but one may decide (`ALL_BUT_ONE`) | 3 2 2 3 | loses a write, 5,887 |
| **Barrier, and a majority of the recovered or else everyone** | 3 2 2 3 | holds in 367,648 states |
| | 5 2 1 1 | holds in 2,291,540 |
| | 3 3 3 3 | holds in 16,642,444 |
| | 5 2 2 1 | holds in 22,947,244 |
| | 5 2 1 2 | holds in 31,764,296 |

Asking peers has two holes. The replica may have voted for, or acknowledged, the one peer that it did not ask, and that
tally goes on after the restart. And peers that are recovering too may have old disks themselves. Our model of it is
the plain reading, with no boot ids passed between third parties; adding those would close the first hole, at the price
of a vector of boots in every vote and acknowledgement.

What won needs no recovery protocol at all:

- **A quorum is a majority of the recovered, or everyone.** Everyone includes a good disk from every past majority. So
  a power cut ends with an ordinary election, and the log check that Raft already makes picks the best log.
- **A barrier entry ends recovery.** It is made after the new boot is seen. Once it is committed, any candidate that the
  old boot voted for has too old a log.

Founding a group came free. A founder is a recovering replica at the start of time, so seeding one twice is only a
rollback. We chose joint consensus over one change at a time, because "every past majority" is then easy to state, and
a group never has an even size.

The price is availability. With five replicas, one destroyed and two restarted together stop the group until the lost
node is started with an empty disk. A power cut needs all five back. No rule can do better under this fault model: the
absent disk and the two restarted ones may be the majority that held a write, and those two may have lost it.

We looked again for a way to serve with four of five after a power cut. It would be safe if the absent disk were known to be
lost, as that leaves one damaged disk among the four. But nobody except the operator can know that, and starting the node
with an empty disk is just that statement. It would also be safe if writes needed four disks, but then two failures would stop
a group that now rides them out. `ALL_BUT_ONE` above is the rule without either, and loses a write.

The model's sizes are small, and it leaves out changes of members, snapshots, reads and unsynced writes. The one real
bug was in the part that it leaves out.

## Answers from different times

An outside check lost an acknowledged write with one disk damaged at a time. Leader A is cut off, and C, D and E elect C,
which commits Y. D returns with an old disk, acknowledges A's entry X, and recovers under C. Then E does, and then C. A now has
five answers of five, and commits X in Y's place.

Our argument had been "everyone includes a good disk from every past majority". That is true of one moment, and a tally is not
one moment. We had bounded the five-replica model at two restarts, and this needs three; three replicas cannot show it, because
there nobody recovers without the sleeper. We wrote the schedule as a test, and looked for the same flaw in each other decision.

| Decision | With the old rule |
|---|---|
| Commit | Two entries at one index |
| Read index | A deposed leader's round is confirmed |
| Change of members | The deposed leader commits its own list |
| Election | A candidate that lacks a committed entry collects five votes, one damaged disk at a time, and leads |
| Snapshot | Decides nothing itself. It carries only what its sender has committed, so it spreads a wrong commit and makes none. |

| Cure | Verdict |
|---|---|
| Let answers expire after some ticks | No. A paused leader counts no ticks, and safety would rest on timing. |
| Drop "everyone" | No. Every power cut would need an operator. |
| Count "everyone" only for a leader that everyone elected, with the same boots | Safe, but needs the roll for votes anyway, and two quick restarts of three would force an election. |
| **A roll call:** hear each recovering boot, then have all of them answer something made later | Chosen. |

Only the last was built. It adds no message. A candidate already polls before it stands,
so a vote counts toward "everyone" only from the boot that answered the poll. A leader already makes a barrier for each new boot, so
a recovering member counts only once it holds the latest barrier of all.

### Why the rule is safe

A disk is damaged from when it loses something until its replica is admitted, and it loses things only between boots. Call an answer
*sound* if its giver's disk was not damaged.

**Every quorum holds a majority of sound answers.** An admitted boot is undamaged, which covers the first kind. In the second, each
recovering boot was heard before the roll call and answered after it, so it was running then. At most a minority was damaged at that
moment, and the other boots stay undamaged for as long as they run.

**Majorities of sound answers never conflict.** Two decisions conflict if they elect two leaders in one term, or if one commits an
entry *e* in term T and the other elects a leader of a term U > T that lacks *e*. Suppose that some do, and take the pair whose times
have the least sum. One voter gave a sound answer to both. If it lost nothing in between, Raft's own argument rules the pair out.
Otherwise it was admitted in between; take its last admission, by a barrier *b* of term V. That barrier was made after the first
answer, and committed before the second.

- *The first answer was a vote in U.* If V >= U, the voter has no vote left in U and refuses term T, so there is no second answer. If
  V < U, the candidate's log was fixed before *b* was made, so its election conflicts with the commit of *b*: an earlier pair.
- *The first answer acknowledged e.* The second is a vote in U, so V < U. If V < T, the leader of T was elected before *b* was made:
  an earlier pair. If V >= T, the leader of V holds *e* before *b*, or is again part of an earlier pair. So the voter holds *e* again,
  and Raft's argument applies.

A read's round is the first case, with an answer to the round in place of the acknowledgement. During a change of members each list
has its own quorum, so the argument holds list by list, as long as the bound on damaged disks does for each list that some replica
still decides by. [A removed disk that is reused](#a-removed-disk-that-is-reused) is about that condition.

### What checks it

The model now has the roll, both halves of the old rule as planted rules, and a limit on who may stand, which brings a third restart
within reach.

| Rule | Replicas, candidates, terms, entries, restarts | Result |
|---|---|---|
| Acknowledgements add up over time (`ACKS_ADD_UP`) | 5 2 2 1 3 | loses a write, after 3,682,008 states |
| Votes add up over time (`VOTES_ADD_UP`) | 5 2 2 1 4 | loses a write, 10,013,594 |
| **With the roll call** | 5 2 2 1 3 | holds in 16,190,939 |
| | 3 3 3 3 3 | holds in 26,140,791 |

With no bound on restarts (5 2 2 1 0) the search did not end in 400 s, nor with five (5 2 2 1 5) in 1,200 s on a busy machine. At
the size where `VOTES_ADD_UP` fails (5 2 2 1 4) it holds, in 60,182,746 states and ten minutes, which is too long for the suite.

In the simulator one seed in four now has tours: a sleeping leader wakes for a moment beside each rolled-back disk in turn. With the
old rule 14 of the suite's 400 seeds fail, and none with the new; nor do seeds 1,000 to 8,999 (404,406 faults,
3,030,851 acknowledged writes). The storm does not line up the election's variant; a script does.

## Bugs that the checks found

| Found by | Bug | Fix |
|---|---|---|
| Simulator, 3 of 25,000 seeds (13617, 18661, 24944); none of the first 4,400, run before the faults were aimed | A stale read, and writes could have been lost. A replica was removed, erased and added again, so it was blank. With one rolled-back disk it made "everyone" for a leader that had missed the change. Our own erasing was a second lost disk. | A replica that leaves keeps its term and the end of its log. |
| Reading the code again | A candidate asks for votes before its own term is synced. After a rollback it could stand in the same term with a shorter log, and count the votes given to its earlier boot. | A vote names the candidate's boot. Only a scripted test reaches this. |
| Scripted test of a move | A leader that handed over left clients searching, and one write took 123 ms. | It names its successor. |
| Store test | Corruption in the block that holds the format version refused the store, where any other sets it aside. | One path for both. |

After the fixes, seeds 1,000 to 25,999 pass: 1,438,827 faults, 9,361,829 acknowledged writes, 6,266,173 reads, 172,852
snapshots and 36,092 moves.

### A removed disk that is reused

We also ran 10,000 seeds of a throwaway variant with five times as many moves. One lost a write. A member missed a whole
change, and stayed behind. The removed replica then lost its disk, farewell and all, and was added again; and a third
member was rolled back. That is two of the old list's three disks, but only one of the new list's. At first we called it
outside the fault model. It is not: an operator who is told that a node is safe to stop may well reuse it.

A change is committed on a majority of the old list. So an election by that list needs every one of that majority to
have forgotten, and the only disk among them that the fault model leaves uncounted is the removed one. Two cures follow.

| Cure | Used for | Why |
|---|---|---|
| The controller records an entry committed after each move. A replica that joins takes it as its farewell. | Every join that the controller orders | It costs no availability. `AWipedReplicaThatIsToldOfTheLastMove...` runs the schedule with and without it; without, the old list elects a leader. |
| The removed node stays a member, with its copy, until every remaining member has the change on disk. | Group 0 | An emptied node must offer group 0 its vote before anyone can tell it anything. Our fear that one dead member would block the replacement of another was unfounded: the next move simply begins before this one is finished. |

One case is left, in group 0 alone. A member misses a move and is itself replaced, without having heard. It later
returns with its disk, while the first removed node runs with an empty one and a current member is rolled back to before
the move, and all of the old list are cut off from the newer members. That is a majority of the old list's disks emptied or
rolled back at once. No rule can refuse it: each of those replicas is in just the state that it would have had after a
power cut with one empty disk and no move, and then they must elect a leader.

## The simulator was weaker than it looked

The first 4,400 seeds all passed, which proved little. So we broke the core in 19 ways, one line each, and counted the
failing seeds out of 400. Acknowledging before the sync passed them all. We then added a check that each applied command
is on a majority of the synced disks, and an ambush: a leader sleeps through an election and wakes among rolled-back
disks. The run that found the real bug came after that.

| Planted bug | Failing seeds, before | After | A scripted test fails |
|---|---|---|---|
| Trust a restarted disk | 69 | 187 | yes |
| Count a recovering replica's votes | 19 | 57 | yes |
| Count its acknowledgements | 0 | 38 | yes |
| Admit it before the barrier is committed | 0 | 36 | yes |
| Admit it before it holds the barrier | 0 | 0 | added |
| Use an old entry as the barrier | 0 | 18 | yes |
| Ignore a new boot id | 132 | 137 | yes |
| Count votes for an earlier boot | 0 | 0 | yes |
| Acknowledge before the sync | 0 | 385 | yes |
| Count the leader's unsynced copy | 7 | 199 | yes |
| Acknowledge one's own last index | 42 | 97 | yes |
| Commit an old term's entry | 0 | 0 | yes |
| Commit past what is known to match | crashes | crashes | added |
| Vote without the log check | 158 | 196 | yes |
| Vote twice in a term | 0 | 1 | yes |
| Read without a round | 21 | 34 | yes |
| Ignore the old voters during a change | 0 | 1 | added |
| Install a snapshot over a log that holds it | 0 | 0 | added |
| Take a chunk ahead of its turn | 0 | 0 | no; the sender never sends one |

Random faults and scripted schedules catch different things, so both stay.

## Failover

A silent leader is replaced after 350 to 550 ms, against the 1.1 to 2 s that the starting design reported for its two
peers. Such a short timeout is safe on a busy machine because a wrong suspicion costs little: a poll changes no term,
timers count ticks, and heartbeats do not wait for the disk.

| Where | Longest wait of a write when the leader falls silent |
|---|---|
| Simulator, 300 seeds | median 377 ms, worst 527 ms |
| `bench replicas`, six runs, four of them at full load, one of those on two cores | 440 to 539 ms |

## Fewer messages

A command cost each follower an append, an acknowledgement and word of the commit, and each of those an empty answer. The
answers are gone (`Runtime::tell`), and a verdict group's followers hear of a commit with the next append or heartbeat. Doing
that for group 0 too made a change of settings take 73 ms to reach a tap and not under 20, so it is the machine's choice.

At 100,000 packets/s on 160 chains Raft now sends 1.08 bytes a packet, which is four copies of the 0.26 that verifiers send, so
little is left to save in Raft itself. All bytes beside the feed were 3.5 a packet there: 1.5 for pulls, 1.3 for writes, 0.4 for
readers, and the rest control and TLS. **The target of 2 is missed.** By its format an append of two or three verdicts takes about 85 bytes,
most of it the mark and the page's first verdict, which each spell out the log and the time.

## Speed

`chainwitness-lab bench replicas`, five replicas in one process with TLS and RocksDB, one run a row. A million verdicts a
second is 16 to 25 MB/s of commands. The commands here are random bytes, so the ledger's own work is left out.

| Load | MB/s | Commands/s | Delay p50 / p99 | Cores, all five and the client |
|---|---|---|---|---|
| 25 MB/s offered, 32 KiB commands, 60 s | 25.0 | 763 | 11 / 86 ms | 2.7 |
| No limit, 8 s | 46.8 | 1,428 | 39 / 124 ms | 2.5 |
| No limit, on two cores, 10 s | 38.7 | 1,181 | 53 / 90 ms | 1.9 |
| 256-byte commands, 8 s | 4.9 | 18,950 | 12 / 24 ms | 2.1 |

The profile at 25 MB/s is flat: 56% is the kernel (file writes, syncs, loopback TCP and wake-ups), and a fifth is
RocksDB's flushes and compactions. Each byte is written as a log entry and again as state. A column family or plain files
for the log would save some of that; we did not try it, since the target was met. Nothing longer than a minute was run, so
compaction over hundreds of gigabytes is not measured.
