# V512: Settings that list no verifier, since all servers join with tokens, imply no spares

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** A dead verifier's chains then get no verdicts.
It showed in 4 of 4 runs, and its control passed 3 of 3.

**Promise.** deploying.md: "If you list none, each ledger machine gets one." operations.md: "If a settings file of several machines has no spare, each ledger machine gets one".

**Cause.** `imply_spares` (setup/settings_file.cc) returns at once unless the settings list a verifier. That was harmless while every server was listed. `status` does warn. Taking the last listed edge server out of the settings also drops the spares that run, at the next restore, and by reading at the next bundle.

**Fix.** Drop the `verifies` test. A bundle's settings have one host, so the other test still covers them.

**Test.** `tests/bugs/site/fleet_of_joined_servers_has_no_spare.py`.
