# Two gates, and an audit by counts

A reviewer (a model) traced 26 failing seeds to about 15 mechanisms, and advised against mending them one by one, or having witnesses mark
repeated packets. We say less wherever one simple rule cannot show that the answer is right.

## The gate on vouching

| Tried | Result |
|---|---|
| A round waits a fixed 250 ms for later copies | A quiet chain's verdict waited for a later blocked packet, and took 2.1 s. |
| It waits until the runs that its packets were in have ended, for up to 500 ms | Right, but the median verdict came 140 to 240 ms later. |
| The same, for up to 250 ms | Kept. 40 to 90 ms later, and timely coverage did not fall at 5 to 4,200 packets/s (simulated, no faults). |
| A repeated packet is doubted during any lapse | The reference rejected it: an idle lapse cancels nothing. |
| Only where a surplus may be at the same hop | Kept. |

## The gate on sureness

A finding among copies, or near a tap's trouble, lists every deed that leaves such a packet missing or extra. That replaced a list of
mishaps in each group, the harms in each budget's blame, and several cases in `Proof`. Following a packet through blind points too gave
lists of over twenty readings, so it follows only unlogged lapses.

## The audit

Six greedy orders gave way to two exact matchings: each packet of a finding needs a half of an act, and each act a finding. A wider list
of readings can no longer fail a seed. It is more lenient in that the two matchings need not agree, and in that a blocked copy may spoil
its group if one of the group's blocks reads `tap_overflow` or has findings. It is stricter about the hop of a finding among copies. We
meant to plant errors and compare how many each audit catches, and had no time.

## The batch

`simulate --seed 2000001 --seeds 100000`, on the verifier of `2e2c660`. 102 seeds failed. The audit of verdicts objected to 62, and with
the old matcher in its place to 100. The rest failed the simulator's other checks. A seed may be of several kinds.

| Kind | Seeds | Entry |
|---|---|---|
| A harmed, lost or unlogged packet's block is vouched for | 3 | N41 |
| A block is skipped or misnumbered | 0 | |
| Untouched traffic gets a finding | 12 | N42, K17 |
| A finding is doubled or misplaced | 19 | K38 |
| A finding is missing | 29 | K31 |
| A range ends in a block that is vouched for | 1 | K38 |
| Stale is shown as current | 4 | N43 |
| Unknown contents without cause | 31 | K57 |
| Others, such as readers behind for too long | 9 | K57 |

The aim was none of the first three kinds, and it is not met. By the old audit the rate of failing seeds is no lower than the reviewer's
23 in 20,000 before these changes. The gain that we can show is in played stories: see [copies-in-step.md](copies-in-step.md).

## The next batch

`simulate --seed 6000001`, on the verifier of `b89934c`. The machine was shared, and there was time for 21,000 seeds of the 100,000 that were meant. Nine failed. The old matcher
has been deleted, so it has no count here.

| Kind | Seeds | In 100,000, now and before |
|---|---|---|
| A harmed, lost or unlogged packet's block is vouched for | 0 | 0, 3 |
| A block is skipped or misnumbered | 0 | 0, 0 |
| Untouched traffic gets a finding | 6006163 | 5, 12 |
| A finding is doubled or misplaced | 6003620 | 5, 20 |
| A finding is missing | 6000828, 6013787, 6014297, 6020047 | 19, 29 |
| Stale is shown as current | 0 | 0, 4 |
| Unknown contents without cause | 6014422, 6014828 | 10, 31 |
| Readers behind for too long | 6016110 | 5, 9 |

So few seeds cannot show that a kind with none is gone, and the aim is still not met. All six wrong or missing findings are about repeated packets.

To find the faults' own bugs we also ran about 40,000 seeds with no repeats and twice the faults, in a build that printed each ruling. They gave N43's cause, N220 and N221, and these errors in the audit:

| It did | Now |
|---|---|
| Let a drop spend the allowance of the tap above it, which another drop needed | Each act prefers the tap that can excuse it. |
| Let only an injection be taken for a packet that waited in a paused tap since a blind time | So may the extra half of a modification or a reroute. This is more lenient. |
| Counted evictions only from when readers had recovered | It counts from a fixed time. This is more lenient. |
| Excused an injection whose taps all restarted later | A record must cover its time (K9). |

One of their failures is not mended. A modification just after the upper tap had passed another packet unlogged was told as a drop and an injection, each with `modify` among its readings (K38).
