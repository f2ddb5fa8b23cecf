# N2925: After a burst on a starved machine, a chain once gave no verdict for about a minute, and was neither shed nor skipped.

Status: open
Class: LATE

**Found by.** A developer (a model), in one of five runs of H907's script, while other work filled the machine.

**How it showed.** A chain of 300,000 packets/s got 3 million more in a second, which read `no_evidence`. Its verdicts ended 2 s later, and none had followed when the run ended. So none of 15 drops was told by then.
The run kept no logs, and did not check whether readers were told that they were behind, or whether the verifier was alive.

**Cause.** Not traced. A lead: `OwnedChain::watch_backlog` counts no time against a chain unless all its taps give their logs.

**Test.** None, since we cannot make it happen.
