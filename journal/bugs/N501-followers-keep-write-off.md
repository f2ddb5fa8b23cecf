# N501: followers went on counting a member that was back as an empty disk

Status: fixed

**Found by.** A developer (a model), in looking for N500's mistake elsewhere. Shown in the simulator only.

**How it showed.** Of three replicas, a follower had written one off. That one was back, and saved a write with the leader. The leader's disk came back old, and the follower was
elected without the write.

**Cause.** A write-off ends when the member is heard, but a follower speaks only to its leader. That held for the operator's `write-off`, an admission and a reused address alike.

**Fix.** At each heartbeat a follower polls the members that it has written off, in a form that changes nothing, and the answer ends the write-off.
A follower that is cut off from the member ever since its return still cannot know.

**Test.** `HostTest.AWriteOffEndsAtFollowersTooWhenTheMemberIsBack`. Its first form emptied the leader's disk, and passed without the fix.

**Cost.** A small message every 75 ms from each follower to a written-off member, until that is replaced.
