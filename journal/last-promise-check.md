# The outside check of the promises

A model that wrote none of the product listed the promises, and recorded what clients sent and read while nodes failed under load. [promises.md](../docs/internals/promises.md) says which record checks each, and which none does.
All runs are of b074d3e6, on a shared machine of 32 cores. **Later commits were not run.**

No record has a false clean, a false finding, a skipped or repeated block, a lost or changed verdict, changed bytes, stale data shown as current, or a read of another tenant. Only one of six is free of violations.

Each run of `tests/live_check` had 90 s of traffic: about 520,000 packets, 1,300 to 2,100 deeds and 33 to 45 overlapping faults.

| `--attach`, `--seed` | Cores; the machine's load | Violations | What we make of them |
|---|---|---|---|
| vxlan 22 | 3; about 35 to 45 | None | |
| mixed 24 | The same | 22 `packet_held_by_live_tap` | One wait of 0.1 s at an inline witness. The check's own links ran late too, so we take it for starvation. |
| plain 23, with one tagger at `rx` again | The same | 6 late, at 2.0 to 2.5 s; 1 unknown without cause; 1 policy count | [K88](bugs/K88-stall-puts-quiet-chain-behind.md). The other two lie within 3 s of the end of a restart that took the taps 2.4 s, where the check allows 1 s. |
| inline 21 | The same | 13,289 held packets, 18 unknown without cause, 14 deeds unnamed, 6 policy counts, 2 `age_understated`, 1 late | Starved: verdicts trailed by up to 57 s, and five chains logged that they skipped their backlogs, which the check takes for no excuse. The ages are [N1951](bugs/N1951-age-short-by-milliseconds.md). |
| inline 21, to test that reading | 5; 12 at the start | 1 `tampering_uncounted` | The rest did not come back, and no verdict trailed by over 16 s. [N1952](bugs/N1952-live-check-and-keepalives.md) |
| inline 31, with clock steps | The same | 71 held packets; 1 policy count | The first are not traced. The second is N1952. |

`tests/pilot/scenarios/everything.sh` passed both times. The first try of `tests/push/push_check.py` did not start, since we had not unpacked rsyslog. With it, the check passed.

Every command of the tutorial, and `make demo`, gave what the page says in a fresh clone, with programs that were already built. `make test` was not run.
