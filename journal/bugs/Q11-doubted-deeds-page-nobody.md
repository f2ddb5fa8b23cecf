# Q11: Deeds that are only doubted page nobody.

Status: open
Class: CLEAN

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** 400 injections beside two restarts, or 2,800 forged ICMP packets, raised only `info`.

**Cause.** `severity_of` went only by one incident's span.

**Fix.** Spells of unknown contents add up, and an excuse under which packets were extra beyond what the gap explains is `suspect`, and a warning at once. [The design](../which-doubts-page.md) says which deeds no count can show. Forged ICMP is now a finding. It takes edition 6.

**Cost.** A suspicion is told about 4 s after the excuse ends.

**Drops.** To judge the core's doubts as missing packets paged for plain restarts of busy chains ([N8086](N8086-plain-restart-reads-suspect.md)). The core now names each packet that is overdue and that a gap excuses.
If those outnumber the extra ones below a kernel witness, whose function may neither drop nor change packets, the time is `suspect`. A chain with a `switched` link or declared queues is left out, since its minor losses would page.
On a very busy chain, a link that loses 1 packet in 100,000 will often make a restart suspect. 240 random honest stories with no loss had no suspicion.

**Still open.** Injections that are fewer than the packets on their way to the witness as it comes back raise only `info`. A surplus could go by the overdue packets too, but those leave out copies and marked frames, and so could page for an honest restart.

**Test.** `Suspects.Q11_*` and `ManyTaps.Q11_*`. `Suspects.Open_Q11_*` is expected to fail. `tests/bugs/core/doubted_deeds_page_nobody.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
