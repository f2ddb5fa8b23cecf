# N481: a firewall that dies while its chain is quiet for 30 s never gets a `blackout`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Traffic passed, paused for 33 s, and was then all blocked for 15 s. Only `function_silent` was told.

**Cause.** A blackout could begin only within 30 s of a packet that passed. That was to keep a chain which gets nothing but scans from raising one after another.

**Fix.** A blackout may begin if any packet has passed since the last one. [N1032](N1032-old-probes-hide-blackout.md) later allowed a second without one.

**Test.** `tests/bugs/clients/blackout_after_quiet_untold.py` and `Blackouts.OneIsToldHoweverLongTheChainWasQuietAndWhateverWasToldBefore`.

**Cost.** A chain that falls idle and is then scanned gets one blackout, since the ledger cannot tell a scan from wanted traffic.
