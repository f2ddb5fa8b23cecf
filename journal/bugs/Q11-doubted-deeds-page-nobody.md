# Q11: Deeds that are only doubted page nobody.

Status: fixed
Class: CLEAN

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** 400 injections beside two restarts, or 2,800 forged ICMP packets, raised only `info`.

**Cause.** `severity_of` went only by one incident's span.

**Fix.** Spells of unknown contents add up, and an excuse under which packets were missing or extra beyond what the gap explains is `suspect`, and a warning at once. [The design](../which-doubts-page.md) says which deeds no count can show. Forged ICMP is now a finding. It takes edition 6.

**Cost.** A suspicion is told about 4 s after the excuse ends. A packet that a link truly loses during a restart pages too.

**Test.** `Suspects.Q11_*` and `ManyTaps.Q11_*`. `tests/bugs/core/doubted_deeds_page_nobody.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
