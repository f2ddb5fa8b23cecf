# N76: A power cut just after an idle chain's burst raised no incident

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** 600 packets crossed an idle chain, and all its taps and its verifier were killed. The list had two empty
records, and the feed nothing.

**Cause.** A restart's record was withheld if no saved verdict had packets, though the lost logs were what would have shown them.

**Fix.** It is withheld only while the log of one end survives to show that the chain was idle. When the tagger's and the exit's
records meet, both are told.

**Test.** `Incidents.AChainThatLostTheLogsOfBothEndsIsNotKnownToHaveBeenIdle`.

**Cost.** Restarting a tagger and its exit together raises incidents on their idle chains too. Pages of version 3.
