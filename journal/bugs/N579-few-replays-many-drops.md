# N579: in capture files, five replayed keepalives read as about 250 drops

Status: fixed

**Found by.** A tester (a model), on the real programs. It is older than the census.

**How it showed.** 18 of 20 runs told 198 to 318 drops, with nothing dropped.

**Cause.** The test for an extra copy failed at the next extra one. So the aligner jumped a period ahead for each, until all other packets seemed
held.

**Fix.** That test passes over other off-time copies of the same packet.

**Test.** `tests/bugs/captures/few_replays_read_as_many_drops.py`.

**Cost.** None.
