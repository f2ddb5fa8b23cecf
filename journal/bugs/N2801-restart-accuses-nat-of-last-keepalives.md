# N2801: After its witness's restart or a new `reject`, an honest NAT is accused of injecting the last packets of a stream of copies.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** Promise 4 says that lost state never reads as tampering. A NAT took 250 ms, and a connection repeated one packet 12 times a second. The witness restarted. When the stream ended 10 s later, two packets read `inject` (2 runs of 2).
Allowing `reject` did the same with no fault (`--permit`, 1 run). With neither there was no finding (1 run). It also showed 44 s after the restart, with `may_drop`, at 2 packets/s and 800 ms, and once at 50 packets/s and 30 ms.
A function with only `normalize` was not accused. 27175e74 has it too (1 run).

**Cause.** Not fully traced. The copies that were inside at the restart take the places of later ones, so the witness holds none for the last exits. `Interior::take_displaced` should excuse those, and does when two connections send the lookalikes. For one connection they get no `unchecked_change`, so they seem to be tied as unknown, and the core cannot match their translated bytes.

**Test.** `tests/finds/history/restart_accuses_nat_of_last_keepalives.py`, which is expected to fail.
