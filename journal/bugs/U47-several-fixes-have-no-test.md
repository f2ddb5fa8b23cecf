# U47: Several fixes have no test in CI: N1201's second half, N1684's trailers, N892's script, a NAT's sequence offsets across a new permission, and simulated restores in place.

Status: fixed
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Several fixes have no test in CI: N1201's second half, N1684's trailers, N892's script, a NAT's sequence offsets across a new permission, and simulated restores in place.

**Fix.** A developer (a model) added these.

| Fix | Test | Without the fix |
|---|---|---|
| N1201's saved state | `Firewall.N1201_*` | Fails |
| N1684's trailers | `Trailers.N1684_*` | Fails |
| Sequence offsets across a new permission | `NewKeys.U47_*` | Fails |
| A restore in place keeps a log's tail | `RestoreTest.U47_*` | Fails |
| N892 | Its script is now in CI. It passed 10 of 10 runs, five at a time on two cores. | Not run |

The restore's test uses real stores in one process, stopped when only one follower has the verdict. The simulator still plays no restore in place.

**Cost.** N892's script takes about 80 s, nearly all asleep.
