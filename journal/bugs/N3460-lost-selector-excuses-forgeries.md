# N3460: A function that loses one of its `drop` selectors can forge any packet for up to 33 s and get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 1b44f9ba, in [the last check of the promises](../last-promise-check.md).

**How it showed.** By networks.md, a function with `drop` for some packets "is still caught if it touches DNS". After each change below, a firewall forged 20 packets to port 53, from 6 or 11 s later. No node failed.
None got a finding. They read `late_or_injected`, and were not clean. It is a regression: 73ce32a2 told all 20 in each case (1 run each), and 518afbab in the first, the only one that it ran. It is what is left of N3400.

| Before the forgeries | Runs that told none |
|---|---|
| It blocked 1,500 packets under `drop udp dst port 9`, and then lost its other selector, `drop tcp` | 4 of 4. With 500 blocked all were told (3 runs). |
| It blocked as many, and lost that selector, or got `drop tcp` in its place | 2 of 2 each |
| It got `drop tcp` and lost it 5 s later. **Nothing was blocked.** | 2 of 2 |
| It had `drop tcp`, the function got a `select`, and 5 s later it lost the permission. Nothing was blocked. | 2 of 2 |
| Its narrow `drop` became `may_drop`, and narrow again 5 s later. Nothing was blocked. | 2 of 2 |

Two random histories seem to show it too, where `may_drop` ended within 33 s of a new path. chains.md admits such an excuse only at a function that may drop, or has just lost `may_drop`.

**Cause,** from reading. A leg that may drop hands on "any packet" if it lacks names: past 1,024, or for 33 s after its own path began.
`may_still_drop` in verify/leftovers.cc keeps that to the legs that may drop only if every old selector stays. Otherwise all of the function's legs get it, whatever the old selectors fitted.
73ce32a2 handed nothing on, so it accused the packets that the function really held (10 of 10), which is N3104.

**Fix.** That part of N3104's fix is undone, with N3400's selectors. A function hands on only the names that it has, the newest 1,024.

**Cost.** N3104 is open again for a held packet with no such name.

**Test.** `Leftovers.N3460_*`, which we did not run without the fix. The tester's script, which has the first case, passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test demands all three forgeries exactly, also across a move, and on the real programs 10 of 10 were told in each of six such changes, as 73ce32a2 told them.
