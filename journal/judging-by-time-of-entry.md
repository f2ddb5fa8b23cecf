# A packet is judged by the settings of its time of entry

## The problem

After [settings became a history](settings-as-a-history.md), testers (models) found that a permission reached back over earlier drops, that a witness which lacked one was blind or accused its function,
and that a removed chain went on accusing. Each was a case where the rules of one time met the packets of another.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| A drop just before `may_drop` | Granting it 3 s late, which accuses honest drops. A gap, which hides them again. | The core has the times without the permission, and asks when each class entered |
| `nat` names every packet anew | Always using those names, which costs every chain. Former names under the same key: after two quick changes nothing says which naming a core has. | Group 0 gives a new key, and says that the former one named packets otherwise |
| A witness lacks a permission | Reading none of its log, which blinds both its links | A gap inside its function, with a count where its ties give one |
| Taps log on under an old path | Dropping the step that finds something, with all earlier findings in it | A gap at every point from a second after the change |
| A removed chain | Stopping all taps at once, which hides the last 3 s of drops | They log on, and only the taggers' own packets are judged |
| A tagger's number | Empty places for those that have left, each a source without a tap | Numbers stay, and marks name them |

## What failed

- **Keeping a witness's former ties for 30 s,** and asking them first. It passed our 12 stories of an honest NAT but one, and ended N1260. Then the first 50 seeds of bursts in the cluster simulator
  had false findings inside a function in at least 4. We did not trace them all. By reading, former ties see packets leave that they never saw enter, and learn wrongly from those; and new ties take an older packet for a lookalike.
  We undid it. A next attempt should give the former ties every entry too, and choose by when the tied packet entered.
- **A lease as the earliest date of a change.** One of 100 fresh seeds of `NetworkFaults` then told some 350 false drops. Its verifier heard 11 s late under a lease that never ends, which a real one should not. We took the bound out all the same.
- **A gap at a function's entry to keep its packets from being vouched for.** A function that may drop vouches for a lone packet even so. The gap is now at its exit, with a count of 0.

## Bursts in the checkers

`simulate --spare-taps` changes keys, flow policies and permissions up to five times in a row, while verifiers, ledgers and gateways fail. In half its seeds no permission takes new ties, and no block may then be of unknown contents without a deed.
tests/live_check makes bursts too, and no longer lets a change excuse anything.

We made one run of each outside checker on the real programs, for 70 s on three busy cores, where they ask for five quiet ones.

| Checker | Result |
|---|---|
| tests/live_check, seed 91, plain points, with changes, drains and killed verifiers | No deed was hidden, and no block was unknown without a cause. 10 injections were told only as sequels, which looks like [U16](bugs/U16-about-30-s-after-upgrade.md). 10 verdicts were up to 0.4 s late. |
| The history testers', seed 911, all faults | Of 461 deeds 421 were told and 38 excused, and no excuse was unexplained. 2 findings named no connection, and one pushed incident had another severity. 13 claims of freshness were too early on the chain with two taggers; the two that we read came while one was paused. None of these was traced. |

## The cost

A chain's first `nat` or `normalize` costs what a new key does, and so does the end of its last. A chain with several taggers has mark 4. A withdrawn `may_drop` ends at once for the packets that enter later.

## What is left

On 200 fresh seeds of `NetworkFaults` with changes alone, 10 hid a deed that the test does not allow. The 7 of them that we ran on the code before these fixes did so too. Of four that we read, two had over 32 changes
with no calm of 36 s after a key, so the verifier never caught up, and two lay beside an instance that joined. Group 0 should forget each of the earlier settings as the checkpoint passes it.
