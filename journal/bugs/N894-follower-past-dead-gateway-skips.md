# N894: a follower that passes a dead gateway skips incidents for good

Status: fixed

**Found by.** A tester (a model).

**How it showed.** `incidents --follow --last 0 --cursor-file` was started while the machine of its first gateway was down. It skipped 10 of 16 tamperings
that were saved after it was run, said `current`, and saved a place past them.

**Cause.** The HTTP client goes on to the next server by itself when it cannot connect, and sent the target that was built for the first. That had no
`waited`, and its durations were stale.

**Fix.** Every request of a reading command is built afresh for each gateway that is tried. A follower says how long it has waited on every try but a
prompt first one. If the connection itself was so slow that a late reader passed for a prompt one, it takes nothing from that stream and asks again.

**Test.** `tests/bugs/clients/follower_past_dead_gateway_skips.py`.

**Cost.** None measured. A duration in `--since` is still short by the time that the one successful connection took.
