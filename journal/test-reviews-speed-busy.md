# A second reading of giving up MACs, and of the work on crowds

A developer (a model) that wrote none of them read these commits. It ran nothing for this, and found no false `clean`, false accusation or lost verdict.

| Commit | What was checked |
|---|---|
| afab6f57: the forecast | It only ends a wait. `clean` still needs `confirmed_at` within 1.65 s of the block, so a wrong forecast costs coverage alone. A [thrifty](thrifty-macs.md) MAC's pauses lower its bits a packet, which matters only in its last 0.3 s. |
| Its early blocks | A block needs its own packets known and decided, and no finding on its way to it. A later finding goes to the pool, or to a stray if that has been told. An heir does not know of the early end, and gives such a finding to the saved block; `pass_over` then makes a stray of it. |
| Its tests | `Open_K88_*` and `Open_K90_*` keep their seeds, loads and limits, and only lose their expected failure. No other existing test changed. |
| 97db8b6d, 19e5660e | They change only when runs are fetched and steps taken. A feed's largest run never falls, and one with none counts in full. |
| 14ddba4c | The cached zones end at the tail and are dropped with their window. A bucket's cached rows are forgotten when it is written. **That no row expires meanwhile was taken from the comment.** |
| 96d31bda | A tap that is not woken still has the new revision, so its next sync gets the chain. |
| 9f066152 | Both callers of `resolve`, and the one of `follow`, note the key if it has suspects. |

Two leads. The second has not been shown.

- After a crash between an early block and the rest of its round, a *doubt* about an extra packet past that block's early end goes to the saved block. `pass_over` keeps only findings, so no verdict may have that doubt. Each block's own packets are still vouched for. That held for one kind of doubt, and is mended as [N9200](bugs/N9200-heir-drops-doubt-past-early-block.md).
- While 32 chains cannot be placed, as with no ledger group, a further chain's taps hear of it only at their next sync.
