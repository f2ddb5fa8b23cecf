# V1103: with a long round trip to a witness, a slightly lossy chain falls behind without end

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the programs of 144d76e4. Its figures below are not our own runs.

**How it showed.** 30,000 packets/s that lost 0.3% were 8 s behind after 25 s, beside an idle verifier.

**Cause.** Nearly every run above a lossy link is fetched. A pull had 24 runs for a tenant, and 3 once it took 20 ms more than the shortest round trip ever. Any jitter kept it at 3.

**Fix.** [A window](../fetching-from-far-taps.md) that goes by the present round trip, and grows with it.

**Cost.** News from a far tap may wait for up to 300 ms of fetched runs.

**Test.** `FarWitnesses.V1103_*`, with round trips of 20 to 200 ms to three witnesses. In `tests/bugs/limits/far_witness_puts_lossy_chain_behind.py` the list was 0.8 s old.
