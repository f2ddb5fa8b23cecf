# N6300: in about one simulated seed in 250, an injection soon after a doubted backlog is only doubted, where the audit wants a finding

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), when a change of the ledgers' timing moved it into two of the suite's seeds: 47, and 3 with `--upgrade`. Seeds 1000 to 1249 showed the same complaint once without that change (1156) and once with it (1146). Those two were not traced.

**How it showed.** `inject at ids>dpi missed with no excuse`. The verdicts have a `tap_blind` stray at that very millisecond. Nothing harmed is vouched for, and no hop is accused.

**Cause,** in both traced seeds. Taps had restarted, and a new owner found that a clock may have stood still. It then doubts all until it first compares the clocks, and extra packets for 3 s more. The injections came 2.96 and 2.9 s after that.
The audit counts its 3 s from the taps' last start or new log, which was earlier, and knows nothing of doubted backlogs.

**Plan.** Let the simulator note when restarts have left a chain's taps only one old clock, and have the audit count from the next owner's first reading. Otherwise narrow the doubt.

**Test.** None. Which seeds show it changes with any change of timing.
