# N1805: five of the last eight live checks had violations

Status: open
Class: TEST

**Found by.** The repeat of [the outside check](../last-promise-check.md), on 2c6e3d6c, with builds on the same machine. Nothing is traced, so the class is the cautious one.

**How it showed.** No run had a false clean block or a lost verdict. The pilot's kills and the push check passed. Seeds over 30 also step the clocks.

| `--attach` and `--seed` | Violations |
|---|---|
| mixed 24, mixed 34, vxlan 32 | None |
| inline 21 | 3,959 packets held by a live tap; one keepalive's drop uncounted |
| inline 31 | One wrong count of policy drops |
| plain 23 | 4 late verdicts |
| plain 33 | 9 late verdicts; 17 blocks unknown without a cause; 4 wrong counts of policy drops |
| vxlan 22 | One late verdict; one finding with the wrong connection, beside an overflow |

**Test.** `tests/live_check`.

**Sorted since,** by a model that read the check. It had no record of these runs, so none of this is shown for them.

| Violation | What the code says |
|---|---|
| Late verdicts | Of the kind of [K88](K88-stall-puts-quiet-chain-behind.md): a quiet chain has 0.35 s to spare. |
| Held by a live tap | `check_packets` counts each packet that took over 0.1 s to cross a tap, and excuses only that tap's own pause, restart or overflow. So one wait for the CPU counts once for every packet in the socket, as does a backlog that the tap before it let go. |
| The uncounted drop, and the counts of policy drops | [N1952](N1952-live-check-and-keepalives.md) has a fault of the check for each. It explains only a count that is too low, in a stream of copies. |
| Unknown without a cause | `Troubles.heard` gives a restarted tap a fixed time to be of use, and no trouble stands for a verifier that skipped its backlog. Both were seen in [later runs](../last-promise-check.md). |
| The wrong connection | Not traced. The check gives that name to any finding that is left over beside an untold deed of the same kind and hop, so it may be a real wrong answer. |

**Run again** by a developer (a model), once each, on six cores that also compiled. Inline 21 had only N1952's first case. Vxlan 22 had 159 violations: 123 `unknown_without_cause`, 27 `policy_count_wrong`
and 9 `tampering_unnamed`. All 49 that were printed are on the chain of 3,000 packets/s, whose verifier logged that it could not catch up and skipped 42 s.
The check was left as it is, since a skip at that rate should not pass unseen. The wrong connection did not come back. [N2982](N2982-live-check-behind-a-nat.md) mended a fault of matching that could give one.

**No test of its own can be expected to fail.** CI does not run the live check, and a seed does not fix its timing. The late verdicts have K88's test. The wrong connection was seen once, and its record was not kept.

**Its class,** by a study (a model). What was traced is late verdicts, or the check's own fault. One wrong connection was never reproduced, and is not shown to be right.
