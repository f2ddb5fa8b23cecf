# Reviews of the fixes and changed tests of ports

A model that wrote none of them read these, and [ran the programs](trying-ports.md).

## The fixes

**[P2](bugs/P2-reused-name-leaks.md). Accepted for its own case, and not as a whole.** With its disk, a tap follows no name to a guest with another address. But a port took a stranger whose first byte differed (N4601), and one failed write lost the memory (N4604). Both are mended.
What the entry called the manual's limit breaks a promise, and is open as N4605.

**[U6](bugs/U6-frames-get-past-kernel-tap.md). Accepted while the other program stays.** The opening, the deficit and the card are each unwatched then, as the entry says. One that comes and goes between two looks hides frames, which is open as N4607.
The entry said that a steady flow is always noticed. On a card it is not, beside frames that the tap sees, and the entry now says so. Its argument for the rest holds: the counts equal an honest queue's, and it takes privilege in the tap's own namespace.

## The changed tests

**`BalanceTest.H407_ARoughCounterProvesNothingBehindAnothersProgram`, for two. Accepted.** One demanded a lapse for a slow flow behind another's program, and the new one demands it for any such time. The other forbade a lapse there, which U6's rule reverses.
`U6_ACardShows*` only lost its mark.

**`WatcherTest.IsBlindForAsLongAsItsProgramWasOff`. Accepted.** The step that went demanded a lapse for an interface that passed nothing, which is P1. Three of `PortsTest` demand one where frames may have passed.
With `reserved`, its last step no longer tries a name alone that is renamed and replaced. `NoNewNameOrAddressMakesALivePortIdle` does that for a port.

**`WatcherTest.F80_*`. Accepted.** It is stricter: no kernel may lose a packet. Before Linux 6.6 it passes by not attaching, and the second test checks that this is told, and ends.

**The fixtures and `tests/package/inside.sh`. Accepted.** No assertion changed. The package's test now takes the install step that the manual gives.

**`lab/netns/watched.sh`. Accepted.** The wait that went demanded the blindness of P1. The frames that cross the new interface must still be `tap_blind`.

**`tests/cli/openapi_check.py`. Accepted.** It only gains calls.

## Seeing the new tests fail

One build had 33 faults, each switched on by itself: a rule taken out of the control code, the gateway, `Bindings`, the watcher, or F80's guard. 32 made the test for that rule fail, and with none all passed.
That covers every test in `tests/control/ports_test.cc`, both of F80 on Linux 6.1, the fixes of N4600 to N4604, and every `PortsTest` but those of P1 and P2, which their author had seen fail. `PointNumbersTest` was not tried.

The other was the reviewer's own. `N4602_ARowThatChangesKeepsItsInterface` left the news of the rename unread, so another rule found the interface. It now reads the news first, and fails without its rule.
