# N8020: A dead function raises no blackout if its packets share their blocks with others that go past it.

Status: open
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** An IPS that selects TCP let none of 800 packets through in 8 s, beside one UDP packet a second. It is only a `coverage_lost` warning, after 10 s.

**Cause.** The ledger asks whether the chain passed a packet, and a verdict does not say which functions its packets crossed.

**Mended.** A function is silent on a packet only if it lets nothing out for 1.2 s after it. So while blocks of which every packet was silenced follow one another within a second, whatever passes has gone by another way, and no longer ends the blackout.
It takes edition 6. Such a blackout lacks its last 1.2 s, whose packets only count as blocked.

**Wrong guess.** That any `function_silent` block would do. A firewall that blocks a flood, and passes one packet every 1.3 s, has some silenced packets in every block.

**Left.** Short connections share the pool's blocks with the packets that go past. Such a block's times and service may be those of either. That needs the verifier to give each function's silence its own times.

**Test.** `ManyTaps.N8020_*`, and `tests/bugs/core/blackout_of_selected_function_untold.py`, which now passes, also with `--way-back`. It has no mark, since it has not had 20 runs under load. `ManyTaps.Open_N8020_*` is expected to fail.
