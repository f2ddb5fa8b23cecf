# K13: group 0 can lose an acknowledged write if a replaced member returns beside an emptied former member and a rolled-back one, all cut off from the rest

Status: open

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

**Test.** `Members.Open_K13_AWipedReplicaOfGroupZeroElectsNoLeaderByTheOldList`, expected to fail.

**Cost.** The manual tells the operator to empty the disk of a member that was replaced while it was away.
