# N8043: `server invite` always failed at a gateway of 0.7.0

Status: fixed
Class: OTHER

**Found by.** An outside tester (a model), in a rolling upgrade, 20 minutes after V501's fix had brought it. It was never released.

**Cause.** The request had a new field. We assumed that it would be sent only when set, but the command line prints every plain field of a request, and a gateway refuses what it does not know.

**Fix.** The field is `optional`, and so is left out unless `--capacity-pps` is given. That flag needs an upgraded gateway.

**Test.** `AnInvitation.N8043_*`.
