# U4: A dropped packet's block is still vouched for if its twin passed a blind tagger.

Status: not a bug
Class: CLEAN

**Review,** by a second model. What is left is no limit, since the healthy tagger's blocks could all be doubted. But it breaks no promise. The same bytes passed every later point in time, and promise 3 lets a drop and a replay cancel. A twin that no tagger logged is in no block that the harm could belong to. [The manual](../../docs/internals/deciding.md) states it.

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A dropped packet's block is vouched for if its twin passed a blind instance, came just after a gap's shadow, or is older than the chain. The requirements except only K2 and K3.

**How to see it.** no test that fails

**The argument that it is no bug.** In each case identical bytes passed every point in time, and promise 3 lets a drop and a replay cancel within a stated window.

**Second check,** by a model that did not write that. It holds for two cases, and not for the third.

- A twin that is older than the chain is in no log and no block. Its exit is a replay in all that can be observed.
- A twin that comes out 400 ms after 16 later packets is itself past its limit. Its own block is excused, and its exit is a replay of a dropped packet.
- A twin that passed a blind instance is honest, and the tagger logged it. So the harm may belong to either of two known blocks, and promise 3 wants neither vouched for.
  Twins that were inside the link above together were doubted there already. A retry that was sent later was not.

**Fix.** When a packet leaves a link in another source's shadow, the core asks whether the function or link above has lost sight of a packet with its digest. If so, it is `identical_copies`.
Twins that no log shows to be twins, as behind a blind tagger, still cancel. To doubt those would blind every healthy sibling (H209).

**What failed.** At first a packet was taken for its own twin while the hop above had yet to read its exit, which doubted 5% of a healthy instance's packets.

**Cost.** While an instance is blind, one more pass over the packets inside two hops in each tick.

**Test.** `Excuses.U4_*`.

**Behind a NAT.** The twins have one digest as they enter, and another as they leave. So where a function that rewrites has several instances, the core keeps 32 bits of each packet's first digest, and compares those.
That costs up to 5 bytes in a checkpoint for each undecided packet. `Excuses.U4_NorIf*` failed without it.

**What is left, and why it may be a limit.** A twin that passed a blind tagger is in no log and no block. A drop beside it leaves just the logs of an honest pass, and that holds for every packet of the healthy tagger.
To say "unknown" would doubt them all, which promise 4 forbids (H209). Promise 3 lets a drop and an identical copy cancel. The same holds for two packets that become twins only inside a blind function.
