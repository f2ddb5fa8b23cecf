# N3461: After one lost packet, a new key and then a new path, injections on any hop are shown as sequels with `packets: 0`.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 1b44f9ba, first in a random run of [the last check of the promises](../last-promise-check.md).

**How it showed.** By verdicts.md, a sequel is a finding that may be part of a deed that was already counted. A link dropped one packet. 5 s later the chain got a new key, and 2.5 s after that a `select`. No node failed.
Another link then forged 20 packets in other connections. All were told, in `tampered` verdicts, but as sequels, so none was counted (3 runs of 3). With no key, or with the key after the `select`, all were counted.
In the random run it lasted for about 30 s from the key, on every hop.

73ce32a2 has it too (1 run), but a second new path ended it there, and now does not (2 runs). 518afbab counted all 20 in each order (1 run). U16 has the same effect, but needs far more missing packets.

**Cause,** from reading, and not shown. A new path takes over the names of missing packets (`Leftovers::of`). One that went missing under the former key has no name under the new one, so any extra packet may be that one, come late.

**Test.** `tests/bugs/history/key_then_path_uncounts_injections.py`

**Its class,** by a study (a model). The verdict is `tampered`, with the right kind and hop. Only `packets` is low, and the manual calls a sequel a possible deed of its own.

**Its class was OTHER** until a review of 144d76e4 (by a model, from reading). After one lost packet, a new key and a new path, injections on every hop read `packets: 0` for 30 s.
Its plan, which is untried: Give Leftovers both names of a packet that went missing under the former key, and limit the doubt to its hop.
