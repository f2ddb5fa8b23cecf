# N1745: group 0 cannot add 160,000 chains, and a lost zone moves a few needlessly

Status: open
Class: LATE

**Found by.** A developer (a model), with `bench crowd`. Another gave the class.

**How it showed.** With 25,000 servers, adding 160,000 chains was not done in 130 s in one run, and cost group 0 its leader in another. With 6,000, a lost zone took 293 and then 42 chains from live verifiers. No verdict was lost.

**Cause.** Not traced. See [the runs](../control-at-full-size.md).

**Test.** None can show it in CI. Both parts turn on the real time that group 0's thread needs for so many chains, which the simulator does not count. With the cause untraced, a smaller test would only check a guess.
