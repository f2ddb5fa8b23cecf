# N7001: On Linux 6.1, a tunnel's connection whose frames GRO had merged was reordered when it changed CPU in a spell.

Status: fixed
Class: HARM

**Found by.** A developer (a model), running the kernel tests on that kernel just after [parking was redone](../no-cpu-waits.md). No release had it.

**How it showed.** `TunnelGatesTest.AFrameThatGroHasMergedComesBack` failed once at `rx`, with no distrust. With a change of CPU after each frame it failed 6 of 6 runs, with distrust.

**Cause.** That kernel leaves such a frame merged when it is cut down to a barrier. The queue then seems to drop it as it leaves, unseen, so that the frames behind it go on. The drop itself was not traced.

**Fix.** No barrier is merged. It is made of the frame's first packet if it must be ([N3341](N3341-merged-tunnel-frame-begins-no-spell.md)). The test then passed 3 of 3 at each point.

**Test.** That one, which now changes its CPU.
