# N313: if a verifier and a witness restart together, an untouched keepalive in the next, slow function can get an `inject`

Status: fixed

**Found by.** A reviewer (a model), with tests/live_check on `b89934c`: `--attach plain --seed 31204`.

**How it showed.** The IDS held every packet 0.6 s, and a keepalive came each second. The verifier was killed, and the firewall's witness 0.8 s later. The replay told a stray `inject` at the IDS
for the copy that had left it 2 s before the first kill.

**Cause.** Found in played stories of that run, of which 2 in 1,500 went wrong. The replay had set an old copy's arrival aside, but still listed it as extra.
The checkpoint did not name the stream, since its copies do not overlap. So the old arrival cancelled the next copy, which was only slow, and the
stream was one arrival ahead until it ended.

**Fix.** An old arrival is of no group, so it cancels no later copy. One that reached the exit, in a run that the seam covers whole, is not listed at all. None of the 1,500 goes wrong now.
The live run was not repeated, since a seed does not fix the machine's timing.

Taking every old arrival as accounted for failed: keepalive story 2894 got two false drops. A sum ignores order, so two owners may have the traces of one run
in different places, and the seam can be wrong within its last run.

**Test.** `SlowIds.ItsKeepalivesGetNoFindingIfAWitnessRestartsWithTheVerifier`.

**Cost.** None.
