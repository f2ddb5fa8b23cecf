# An inline path never changes

## The problem

Fourteen open bugs had one cause (K37, K84, N915, N916, N1002, N1003, N1008 to N1010, N1016, N1017, N1072, N1074 and N1112). An inline path changed in
place, but a packet carries only its VNI, so no tap and no verifier could tell which path it was on. [The rollout](settings-changes.md) ordered the taps'
switches so as to lose nothing, and excused extra packets while an old path might be open. Every excuse that was wide enough hid real forgeries (N1070, N1110, N1111),
and every narrow one accused honest packets. About thirty earlier bugs were in the same code.

## Options

| Option | Why not, or what it costs |
|---|---|
| More acknowledged steps | Tried three times (N1000, N1005, N1070). The controller cannot tell a paused tap from a dead one. |
| Verify two versions of one chain side by side | A packet still does not say which it belongs to, so the two would have to be paired across each other. |
| Put the version in VXLAN's reserved bits | A Linux VXLAN device in a function drops such a packet, and writes a new header anyway. Not built. |
| **Make the VNI the version** | Chosen. It survives functions, and two chains are verified side by side already. The sender and the functions need a second VNI, and a change is three commands. |

## The rules

- **The path** is all that an inline tap forwards by: the VNI, the taps and their order, which are inline, and every address. If a chain has an inline tap before or
  after a change, the change may not touch it. Points of kernel taps and functions' names steer nothing, so they may change. So may an inline exit's egress, which is past all that is judged. I first
  fixed that too, and found that two unrelated scripts changed it, as users would.
- **A tap's address is in the path,** so an inline tap with live chains is refused at a new one. The other choice was to let it register and leave its chains at the
  old address. That needs a stranded state that every listing must explain, and the old machine's logs could not be read anyway. The cost is that a machine is
  replaced at the same address or host name, or by successors. An expelled server's inline chains are in the same position. `node drain` needed nothing new.
- **A VNI is one tenant's for good.** A row of its own says whose, so it outlives the chain's record. This let me delete the 0.6 s for which a restarted tap waited
  for the cluster, and the extra calls that it made meanwhile. That wait was N1002. The same tenant may reuse a VNI once all the old chain's taps have saved its end.
  I first let it do so on any path, for tenants whose VNI is fixed. A reviewer (a model) then swapped two functions that way, and an old disk made a loop that read `inject` (N1390).
  So the row also keeps a digest of the taps' names and the functions' addresses, and an inline chain must match it. Taps' addresses are left out: an old one only loses packets, as a dead tap does.
- **`chain add --wait` is answered once the taps have saved the chain,** and have looked up the names in it. Otherwise the operator could not know when to switch (N1072, N640).
  At first every inline chain was awaited. That broke four scripts that add a chain while a tap is down, as the manual allows.
- **Removal** waits for the tagger's word, then 3 s for each hop, then shuts the inline taps, then waits for the exit's word. Only then does the verifier end the list. So
  what is still inside is delivered (N916), and what is delivered is judged (N1010). A chain of three functions now closes in about 24 s, where it took 10.

Names stay names. Storing addresses in their place would have ended N1002 too, but a host name is how a machine is replaced under a fixed path. They are now
looked up side by side, and only while a chain has them.

## Old logs, without old rules

Group 0's commands had editions, because one replica may apply an entry before an upgrade and another after it. Deleting the rollout meant that an old entry could
no longer be applied as it was then.

| Option | |
|---|---|
| Keep the old rules for old entries | About 300 lines of what was to be deleted, and more with each release |
| Ask for a quiet cluster before upgrading | A replica that was down for a day differs all the same, and silently. |
| Compare digests, and have a replica that differs refill itself | If the leader is the odd one, a majority throws its stores away. |
| **The leader restates its state through the log** | Chosen: 130 lines, once for all releases, and no change to Raft. |

Replicas gather the leader's rows under a key prefix, swap them in with one entry, and migrate them. Until then the group serves nobody. The leader's own state is
off by at most the last batch that it had not applied before the upgrade. A rollout that was under way is withdrawn if it awaited a new inline tap, which might be dead.
Any other is finished. My first plan was to withdraw them all, but a reordering first took a function out, and would have left it out for good.

Old and new ledger nodes must not talk, or an old follower would pass over the restatement and never be sent it again. I had missed that at first, and raised Raft's wire version.

## Results

`tests/bugs/verdicts/successor_chain.py` changes a path under traffic on the real programs, in eight ways that each used to go wrong. In one run of each, none lost a
packet, none had a finding on an honest one, and every forgery that was delivered was told as `inject`.

A cluster of 207f277 was upgraded node by node under traffic, with one insertion waiting for a dead witness, one exit that had just left, and a replica that had missed both commands.
The insertion was withdrawn, the other change stood, traffic flowed, nothing was accused, and five changes of leader followed with no trouble. That was one run, by a throwaway script.

One limit stays. A VNI that an earlier release had already given to a second tenant is safe only from disks that were saved since.
