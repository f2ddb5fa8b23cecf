# Reloads that hide nothing

**The problem.** An upgrade reloads every tap of a fleet. Only a witness or exit with one hook a side, no ports and nothing to remember handed on its logs. Twenty reloads of a two-way NAT chain, about a second apart, left 12 findings for 1,440 deeds ([N5300](bugs/N5300-a-reload-hides-deeds.md)).

**The rule: each frame is logged once, by the old process or the new.** The verifier is not told, and did not change. It reconnects, and reads on in the same logs.

**Measured.** `tests/bugs/kernel/reloads_hide_deeds.py` reloads all three taps twenty times under eight kinds and places of deed. Its first two runs, with tcx and with filters, told all 2,656, and no packet was of unknown contents. Twenty more, four at a time on four cores, passed too.
In `bench cloud` a reload took 0.4 to 0.5 s, on a machine with a load of 50 to 110. A few hundred packets, and at most 930, were only `intact`.

## Several hooks

Hooks change hands one by one, so a packet may enter in the new ring and leave in the old. The old process therefore logs nothing once the first is about to change. It sends the rest of its ring as wire packets, and the new one merges them with its own by time.
Both rings date a frame to a moment at which it was in the program, so the order is true. The merging is a `Sink` of its own, and costs the usual path nothing.

## What a witness knows

| Option | Why not, by reading |
|---|---|
| Send the packets that are inside, and the hashes of blocked ones, as the study had it | A lookalike's family is named by its first member, which may have left. The two sides would then log different names, and accuse the NAT. Pieces, answers and translations would be lost too. |
| Replay the last 4 s of frames into the new witness | It is the same for any release. But it must keep those frames at all times, and learns no idle connection's translation. |
| Excuse unknown packets for 30 s, as after a restart | That hides injections. |
| **A snapshot of the whole state** | Built. Each class lists its members in one line (`base/snapshot.h`). |

The cost is that two builds must agree on that state. A hash of the types' sizes refuses most changes, and the chain then has an ordinary restart. It misses a change of meaning that keeps every size, which needs a new edition. The golden files have that hash.

Every test of `src/permit` restores a snapshot before each step, and compares the two answers. That found two mistakes at once. We had left out the indexes as mere caches, but one of them passes over altered packets. And the families were written before a tidying that freed some.

## Taggers

The study had a new log that continues the old, which verifiers would have had to believe after reconnecting. To go on in the same log needs only three numbers: the next flow, block and pool block.
The old process closes every block, so connections get new flows. Nobody carries its last MAC, so that round is `intact`. To hand on the MAC would save about 0.5 s of one server's coverage; [we later handed on its share](rolling-upgrades.md#what-a-rollout-costs).

Both processes have hold devices for a moment. Linux removes those by their group, so each process takes a free one of four. The other way, for the new process to wait until the old devices had gone, would have left a time in which nothing records its tcx programs.

## Ports

A tap that starts from its disk is blind until the cluster confirms its rows. The old process had them confirmed, and no `put` succeeds before the tap has saved it. So if both have the same rows, none is missing.

## Not done

- Fragments, slow reloads and the logs of left chains [came later](reloads-that-wait.md).
- A tagger in tcx waits a grace period for each port's second program. A reload with hundreds of ports was not timed.
