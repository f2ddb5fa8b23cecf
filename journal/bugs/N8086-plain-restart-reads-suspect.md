# N8086: one plain restart of a kernel witness raises a warning that packets were missing or extra

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs. It came with Q11's fix (ef4b9c2c), so no release has it. The figures of how it showed are not our own runs.

**How it showed.** Honest chains of 2,000 packets/s delivered every packet, and their witness restarted once. In 7 of 7 runs, 2 to 6 of them got a `suspect` warning. It never showed at 200 packets/s, which is what Q11's tests sent.

**Cause.** `GapBalance` counted each doubt above the gap as a missing packet. But `give_up_hidden` and `park` doubt packets that are only on their way near the gap. One that the witness then logs has no extra below, and one such packet made a deficit.

**Fix.** Only a surplus is judged. That undoes the half of Q11's fix that paged for drops.

**Options that lost.** A margin for the deficit would have to be the rate times the link's delay, which the link chooses. To count a packet only once it is proven overdue needs a new output of the core, which came later.

**Cost.** Until then [Q11](Q11-doubted-deeds-page-nobody.md) was open again for drops.
A `suspect` record still runs some 4 s past its gap, since it is dated by the core's present and must reach readers who have gone on. It now takes extra packets to get one.

**Test.** `Suspects.N8086_*` failed in 7 of its 9 cases without the fix. `tests/bugs/limits/plain_restart_reads_suspect.py` passed 3 of 3 runs, and so did its control. It has no mark, since it has not had 20 runs under load.
