# K13: group 0 can lose an acknowledged write if a replaced member returns beside an emptied former member and a rolled-back one, all cut off from the rest

Status: limit

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** Only in a scripted schedule. With three voters: C misses the move from A to D, and is later replaced without having
heard. Then C returns with its disk, A runs with an empty one, B is rolled back to before the move, and the three are cut off from the newer
members. They elect a leader by the old list. With five voters it takes two such replaced members and two rolled-back disks.

**Cause.** An emptied node must offer group 0 its vote before anyone can tell it of the last move.

**Fix.** None. Take a second history in which no move ever began, the power was cut, and A's disk alone was lost. A, B and C then hold the
same bytes and hear the same messages as in the first, so any rule acts alike in both. In the second they are the whole group, with a
minority damaged, and the manual promises that they recover without an operator.

I looked for a way round in three places. Refusing a blank vote in group 0 is safe, but every power cut that costs one disk would then need
an operator: a far likelier outage for a far rarer loss. Keeping the removed node a member until the replaced one has heard never ends if
that one is dead. Other nodes' caches know of the move, but the schedule may cut those off too.

**Second opinion.** From a developer (a model) that wrote neither the code nor the argument. It stays a bug. The clause on a minority of disks does not excuse it: of the group as it then is, only B is damaged, since A and C have left it.
The argument that no rule at A, B or C can tell the two histories apart is sound. The requirements would allow the safe side, a group 0 that waits for the operator whenever it needs a blank vote. But the project has also promised
that an empty disk needs no operator, and the two promises cannot both hold in this schedule. I looked at two more ways. Having A ask a gateway before it offers its vote fails if a stale gateway is cut off with them.
Marking A's certificate when it leaves the group fails, since the emptied machine is given its old bundle or a new one that `init` made with no knowledge of the move.

**No protocol can do it.** The argument above holds the move's steps fixed. It holds for any steps, given three promises that count only ledger nodes:

1. A member that stays silent is replaced, and the group then takes writes (S10).
2. If every member runs and a minority's disks are empty, the group serves, with no other node and no operator (S2, S3).
3. No acknowledged write is lost while a minority of the group's disks is damaged (S1).

Stop A, B and C in any state, and call the disks b and c. By 2, an empty A with b and c serves when they hear nobody else. Now start from the same state, but with C off. Drain A to D. By 1, C is
replaced by E, and B, D and E acknowledge a write. Whatever the protocol wrote or sent meanwhile, none of it reached c. Put b back and empty A, which damages one member of three. Cut off with C, they have
the same disks and hear the same as before, so they serve, and without the write. That breaks 3. Clocks do not help, since the power may have been off as long in the first history.

So a fix must give up 1 or 2. The cheapest is to let a blank vote count only with the word of most of the other servers, and to end a move only once most have saved it. Ledger nodes could then not
recover while the edge is down. We did not build it, as it would trade this schedule for a broken promise in a likelier one.

**Review of the proof.** From a developer (a model) that wrote none of the above. The conclusion stands, and the bug is wider than its title.

| Doubt | Answer |
|---|---|
| S3 asks for recovery only once all ledger nodes are started, and D and E are not. | They can be added after the disks are copied. And S2 counts only the group's members. |
| S2 does not speak of empty disks. | It asks only that all are up. S4 adds that a minority's empty disks cost an election at worst. |
| The others might wait for ever, and so not lose the write. | That breaks S2 in the first history, which they cannot tell from the second. |
| S10 may not cover two moves with C away. | Each has a healthy majority and a spare, which is all that it asks. |
| The write still exists on D and E. | But A, B and C answer without it, and one side's later writes are lost when they meet. |

The proof does not need an empty disk. Give A its old disk a. Then a, b and c are just what a power cut with no damage leaves, so S3 alone makes them serve, and still only one member
of the present group is damaged. The simulator shows it for a plain group, so a verdict group's Raft has it too; we did not try whether group 0's word would end such a leader before it answered.
So refusing blank votes, or asking other servers about blank votes only, would not be a fix even at the price of promise 2. Every election after a power cut would need the word of
most servers, or of the operator. Nor is emptying C's disk enough, since one blank vote of three counts. What is enough is never to put back a disk from before a move on a node that has left the group.

I found no fix that keeps S1, S3 and S10.

**Test.** `Members.Open_K13_AWipedReplicaOfGroupZeroElectsNoLeaderByTheOldList` and `Members.Open_K13_ARolledBackFormerMemberElectsNoLeaderByTheOldList`, expected to fail.

**Cost.** [The manual](../../src/raft/README.md#changing-members) states the limit, and tells the operator to empty the disk of a member that was replaced while it was away.
