# N1950: The simulator's audit lets any tap's blindness excuse a deed on any hop.

Status: fixed
Class: TEST

**Found by.** A reviewer (a model) of 8e2ad8fc, who planted each error in the fixtures of `audit_test.cc`. The audit of b074d3e6 passed all three.

| Planted | Why it passes | Mend |
|---|---|---|
| `AuditedKeepalive`: a drop at 100 s, told by a stray dated 92 s | `hidden_for` widens `BlockMap::near` both ways. | Widen it only forwards. |
| `AuditedKeepalive`: drops at 100, 102 and 104 s, all untold, and blindness at 106 s | `stream_met_trouble` ignores a backlog that has passed the hop's 3 s. It also takes any tap's blindness. | End the stream at the limit, and ask for a tap beside that hop. |
| `DroppedTwin`: a lapse of one packet, the injection that it hid, a second on the link below, and a stray of two | An unlogged injection spends no count. | Let it spend the count below its tap. |

None lets a harmed block pass as vouched for. No seed is known to lean on them.

**Fix.** The three planted errors fail the audit (`AuditedKeepalive.N1950_*`, and two of the `N1801_*` tests). The history now also says which tap restarted or overran, and that excuses only deeds on a hop beside that tap
(`DroppedTwin.N1950_*`, which needs the new field, and so was not run without it). A change of settings still counts as every tap's blindness, which is part of [U46](U46-checkers-keep-excuses-wider-than.md).
