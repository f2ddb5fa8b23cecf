# N1805: five of the last eight live checks had violations

Status: open
Class: WRONG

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
