# A hundred thousand seeds

Issue 55 asks that 100,000 fresh simulated seeds have no grave violation. **That is not shown.** A developer (a model) ran about 91,000 in 90 minutes on shared cores, and mended the code as they ran. Five had a grave violation, from four causes.

    chainwitness-lab simulate --seed FIRST --seeds 2000

| Code | Seeds | From | Failed | Grave |
|---|---|---|---|---|
| ebd9b0e1 | At least 44,900 | 7100000000000 | 16 | 4 |
| With the fixes of N6650, N7100 and N7101 | 6,000 | 7200000000000 | 2 | 0 |
| Also N7102, and [the narrower audit](bugs/U46-checkers-keep-excuses-wider-than.md) | 13,000 | The next, and 7300000000000 | 3 | 1 |
| Also the order of flagged copies | 5,000 | The next | 3 | 0 |
| Also N7103 | 13,000 | The next | 5 | 0 |
| The same, on a later main, just before 389e4ce2 | 9,000 | The next, and 7400000000000 | 2 | 0 |

The first run was stopped, and its count is that of its last failed seed. A seed takes about 0.25 s of a core, so all 100,000 need seven hours of one.

## The grave ones

| Seeds | What | Cause |
|---|---|---|
| 7100000024314 | A harmed packet in an `intact` block | [N7100](bugs/N7100-runs-come-before-their-lapses.md). It needs a heavy chain, which the simulator seldom has and a busy server often does. |
| 7100000003147, 7100000027233 | A true finding, dated seconds late | [N7101](bugs/N7101-orphaned-finding-dated-too-late.md) |
| 7100000037696 | A true finding, in the block before its own | [N7102](bugs/N7102-range-ends-too-soon-on-a-quiet-chain.md) |
| 7200000010625 | One deed counted twice in its connection | [N7103](bugs/N7103-one-deed-counts-twice-in-its-connection.md) |

Each was the product's, and each seed passes with its fix. At one grave seed in 18,000, the 22,000 since the last fix do not show that none is left.

## The others

| Seeds | What | Entry |
|---|---|---|
| 12 | `unchecked_change` after the faults | [N5202](bugs/N5202-two-seeds-read-unknown.md) |
| 11 | `identical_copies`, though no copy was harmed | [N1802](bugs/N1802-needless-doubt-in-a-sweep.md) |
| 2 | A `tap_blind` stray after the faults | The same |
| 1 | An injection with no finding, in a block that had another, beside a `no_evidence` stray | [N4300](bugs/N4300-deed-beside-overflow-only-doubted.md) |

On the last row's code, 12 of the 31 failed seeds still fail, and none gravely. Some of the others pass only because other changes have moved their stories.
The narrower audit objected to no deed in its 40,000 seeds, where we had expected it to.
