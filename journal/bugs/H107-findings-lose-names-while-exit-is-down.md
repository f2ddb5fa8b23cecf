# H107: Findings between healthy taps lose their connections if the exit is down for over ten seconds.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** The exit is down for 13 s. All 240 injections between two healthy witnesses are told, but 28 to 39 name no connection. One run with a single chain, no `may_drop` and forged connections of their own lost none.

**Cause.** Two. A source's runs were forgotten 10 s behind the core, even if a finding still waited for its tap to name it. And the names were kept for 3 s of the runs' own time, so when the answers about a long backlog came at once, the last pushed out the first. With only the first mended, 25 and 6 of 240 still named none.

**Fix.** Runs are kept from the oldest finding that lacks its name. A name that was asked for lasts as long as its run.

**Test.** `Given.H107_*`, for the second cause. A simulated story of the whole passed without either fix, so the first has no test, and was only read. The tester's script passed on the real programs, with and without its trigger (one run each).
