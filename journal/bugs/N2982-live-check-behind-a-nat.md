# N2982: The live check objected to right findings behind a NAT

Status: fixed
Class: TEST

**Found by.** A tester (a model): `tests/live_check --attach mixed --seed 28031 --faults all clocks --nat --seconds 120` gave 260 violations.
A developer (a model) got 211 from the same command, and traced those. The tester kept no record, so its own are matched only by kind, and in part by packet.

| Violations | Cause | Now |
|---|---|---|
| 193 `translated_name` | All were injections. Such a packet never entered the chain, so it is named as it appeared ([F113](F113-late-replay-behind-nat.md)). The brief asks for no name. | Any other kind with a translated name still fails. |
| 6 `tampering_unnamed`, 2 `told_twice`, 1 `excused_by_a_far_tap` | Each deed had its finding, of the right kind and hop. The check had given a nameless one to the first deed that fitted. | Findings are moved until as many deeds as can have one. What fits is unchanged. |
| 6 `wrong_connection`, 2 `unknown_without_cause` | Empty TCP segments are lookalikes to a function with `nat` and `normalize`, and the check knew only copies. Promise 3 wants none of their blocks vouched for. All 27 drops of that connection were told. | With `--nat`, lookalikes count as copies. |
| 1 `policy_count_wrong` | A blocked empty segment was counted 15.7 s later, when its lookalikes first paused. | The same |

**Test.** The kept record has no violation when it is judged again.

The plant `call_a_jammed_block_clean` stopped with an error if neighbours had carried every MAC of the jammed chain. It now takes any block.

**Review of the tests,** by a second model. By reading, the old check was wrong in each case. The manual names an injected packet as it appeared, and counts as copies the packets that a function may make into each other. The matching still gives each finding one deed that fits it, and what is left over still fails. Lookalikes count only with `--nat`.
