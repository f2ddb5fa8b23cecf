# N6200: A witness's first frame with VXLAN flags makes an honest function's blocks `unchecked_change`, if a copy without them is inside.

Status: fixed
Class: CAUTIOUS

**Found by.** `simulate --spare-taps --seed 30`, once [a change to the last round before a new key](../rolling-upgrades.md) had moved that seed's story.

**Cause.** A witness makes its `FlagsWatch` only when it meets flags. A copy that had entered just before was not in it. When that left without flags, the function seemed to have cleared them.

**Fix.** The new watch begins with the packets that lately entered: those that the lister holds, and the last two runs. All came without flags, so it excuses nothing that a watch from the start would not.
A copy that has been inside for longer than that is still doubted.

**Test.** `AWitness.N6200_*`, and that seed, which failed without the fix.
