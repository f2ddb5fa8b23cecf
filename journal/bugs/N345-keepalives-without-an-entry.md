# N345: without `--entry`, `verify` accuses an untouched capture that is mostly one sparse keepalive

Status: open

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** `tag`'s own output gave 11 to 184 `inject`. `9bb1a7a` has it too. With half keepalives there is a false `reroute` in 17 of 20 runs, and in none on `9bb1a7a`.

**Cause.** Not traced. With only markers to go by, a keepalive is probably matched to the marker of another copy's run.

**Fix.** None yet. The first guess for that regression was N265's announcement, but it stays without that, and `48fe1a4` already has it. Leads from the same tester, without `--entry`: a recut first capture with a clock step, and resent TCP, also gave false findings, the latter only since this round. So did `normalize` with TSO and unfinished checksums, with an entry.

**Test.** `tests/bugs/captures/same_file_accused_without_entry.py`.

**Cost.** None.
