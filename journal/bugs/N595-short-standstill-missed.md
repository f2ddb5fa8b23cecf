# N595: a new owner misses a short standstill of a tap's clock

Status: open

**Found by.** A developer (a model), while fixing [N379](N379-unaware-suspend-accuses.md). It has not been shown on the real programs.

**How it showed.** A note that is 600 s old does not show that a clock has lost 0.5 s. Packets that the tap missed in such a standstill may then read `drop`.

**Cause.** Clocks may drift by a thousandth, so the note cannot tell a shorter standstill from drift, and an idle chain's note grows old. It is missed too if it is under a few
milliseconds, under 1 s at a tap that has known of a sleep, or if every other tap has restarted.

**Fix.** None was tried. Saving an idle chain's note now and then would narrow it, at a write for each chain. To close it, the tap must count what it missed without a clock.

**Test.** `ClockNote.Open_N595_ShowsAStandstillThatAnOwnerWouldHaveSeen`, expected to fail.
