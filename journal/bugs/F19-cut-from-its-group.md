# F19: a verifier that was cut off from its verdict group kept its chains for good

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `ledger/one_link_stops_chain`: still behind 60 s after one link was cut.

**Cause.** A verifier complained only of taps.

**Fix.** It also names the chains of a group whose calls have timed out for 8 s. The controller upholds no complaint while the
chain's group has no leader, so an outage moves nothing.

**Test.** `Fixed_F19_one_link_stops_chain`.

**Cost.** As for silent taps, the chains try their home again after 30 s, and then ever less often.
