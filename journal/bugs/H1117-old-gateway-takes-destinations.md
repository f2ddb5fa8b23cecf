# H1117: While one gateway is still of the last release, its share of the destinations gets no incident, and push list says ok.

Status: open
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** push.md: "Each incident arrives at least once, within 5 s of being saved".
- **What happens.** One gateway of two is still 207f277. After 20 s only 4 to 7 of 12 destinations have a critical incident. `push list` says `ok`, and `status` `healthy`.
- **Cause.** `serve_gateways_up` (src/control/pushing.cc) counts any gateway with a heartbeat, as in H703.
- **Runs.** 3 of 3. **Fix.** Count only gateways that ask for their share.

**Test.** `tests/finds/clients/old_gateway_takes_destinations.py`, which is expected to fail.
