# N2606: A dead witness excuses injections after the next function, if that has a selector, though both taps of that link are healthy.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e, first in a recorded run under faults.

**How it showed.** Promise 4: "A tap's own trouble excuses only what it can explain". In the chain `fw`, `ids`, the second selects `udp port 53`. While the witness of `fw` is down, the link `ids>exit` injects 20 packets to port 53.
Such packets must come out of `ids`, whose witness saw none of them. None gets a finding, and they read `tap_blind` at `fw` (5 runs of 5). Without the selector all 20 are told (1 run). 27175e74 did the same (1 run).

**Cause.** By reading: the hop before the exit has a lane from `fw` and one from `ids`. `Counter::shadow_over` takes the shadow of any lane, and does not ask whether the extra packet's marks let it take that lane.

**Fix.** Each packet that leaves a link carries the points whose selectors, or whose direction, would not have sent it there (`Sighting::not_from`). Their shadows do not cover it.
A packet that no point would have sent keeps every excuse, since it may be from before the selectors changed.

**Test.** `Selectors.N2606_*`. It was not run without the fix, but the tester's script was. The tester's script now passes on the real programs, with and without its trigger (one run each).
