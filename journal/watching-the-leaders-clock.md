# Watching the leader's clock

## The problem

An age has three parts, each on its own clock: the verifier's until it reports, the leader's until it answers, and the gateway's since it asked.
A paused virtual machine's clocks may not count the pause. If all of a group is on it, the middle part is too small, and its followers agree ([N6603](bugs/N6603-whole-ledger-stands-still.md)).
Healthy reads must not become `behind`, and a quiet chain has only 0.3 s to spare.

## Options

Only the last was built. The others were reasoned through.

| Option | Why not |
|---|---|
| The leader compares its wall clock with its steady one | It passes the first test, where the simulator puts the wall clock right. A real guest's wall clock stands still too. The tests now stop both. |
| A report carries the verifier's wall time, which the gateway compares with its own | It can only make data older. But a verifier whose clock is 1 s slow would have every quiet chain behind for good. |
| Every read waits for the next report | Up to 300 ms on each read, and streams need a rule of their own. |
| Queries say the least that the leader's clock can show, and a leader that shows less forgets its reports | A gateway whose clock is slewed by 1.5% would wipe them about once a second, for all readers. |
| The same, but the leader moves its clock on | Verifiers take that for a standstill of their own. And the bound counts from an answer's arrival, so slow answers hide a standstill. |
| **The gateway keeps readings of the leader's clock, and dates forward from them** | The leader keeps nothing for a gateway, and one gateway's clock harms no other's readers. |

## The rule

If a gateway asked at `a` and the leader answered with the time `L`, then whatever happened at `L + d` on that clock happened no earlier than `a + d`, less the drift.
A standstill only makes that more true. Counting back from a later reading is what it breaks. The gateway takes the older of this date and the former one, if they differ by over 10 ms.

[N6601](bugs/N6601-leaders-clock-dates-polls.md) used the leader's clock to make data newer, each date from the last. Here it only makes data older, and each reading stands alone.

Three things followed from the rule.

- **Reports from before the first reading** cannot be dated, so the leader leaves them out for that gateway. Gateways read every leader once a second, so this is met only after a start or a change of leader.
  The leader then asks each verifier to repeat its next report at once, and a request's read is repeated meanwhile. That also mends [N6605](bugs/N6605-idle-chain-behind-once.md).
- **A report's own date is no lower bound** if the leader stood still. I had assumed that it was. Its verifier counts the leader's clock on from the last reply, into the standstill, and a report that is held up then looks as if made after the waking.
  So that counting is cut at 1 s, and a gateway uses only readings from 1 s before the moment.
- **The first answer of a new leader is a poor reading,** since its call has spent up to 1.5 s on finding the leader. It would keep quiet chains behind for seconds. So it only names the leader, and the gateway asks again at once.

The rule should also cover a verifier that stands still with the ledger, if the gateway runs. That was not tested.
