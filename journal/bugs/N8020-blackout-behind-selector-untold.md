# N8020: A dead function raises no blackout while any packet goes past it.

Status: open
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** An IPS that selects TCP let none of 800 packets through in 8 s, beside one UDP packet a second. It is only a `coverage_lost` warning, after 10 s.

**Cause.** The ledger asks whether the chain passed a packet, and a verdict does not say which functions its packets crossed.

**Tried.** We designed a second blackout that only `function_silent` blocks feed. A pooled block's times and service may be those of a packet that went past the function, so a scan could have made it critical. It needs the verifier to give each function's silence its own times. Nothing was built.

**Test.** `tests/bugs/core/blackout_of_selected_function_untold.py`, which is expected to fail.
