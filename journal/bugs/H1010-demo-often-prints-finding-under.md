# H1010: The demo often prints a finding under the next deed's heading, so one deed seems missed.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

In 2 of 3 runs of `chainwitness-lab demo`, on busy cores, findings came under the next heading. In one, "A link drops one packet of a call" had nothing under it, and the `drop` stood under "A link alters one DNS query".
`kBetweenActs` is 1.5 s, and a verdict may take 2 s. Fix: make it 2.5 s.

**What closed it.** Acts are 2.5 s apart.

**Test.** None. The demo's output is for reading, and we did not count its runs again.
