# N421: one duplicated packet makes `verify` report up to 31 drops, among a few streams of keepalives

Status: fixed

**Found by.** A tester (a model), with random traffic on the real programs. N267's fix made it worse.

**How it showed.** With two keepalives, 7 or 8 of 14 recordings had false drops beside the one `inject`, and none before that fix. With five denser ones, the earlier program had it too.

**Cause.** The duplicate took the next copy ahead, which moved the timeline, so the packets after it took later copies too. Votes should have stopped that, but a voter that a clock step could explain
no longer counted. A jump of under 400 ms was never voted down.

**Fix.** A step no longer explains voters in favour of a copy that is not on time itself. And a packet does not take the copy ahead if a later packet is on time for it, all those between are on time,
and the capture has more copies left than were sent. Without that count, the rule accused some honest captures.

Of 795 random chains with a duplicate, 182 were wrong before N267's and N345's fixes, 49 with the first rule alone, and 25 with both. The second made 3 of 4,001 chains worse.
It does not help where a firewall blocks later copies, or over 1,048,576 packets follow.

**Test.** `tests/bugs/captures/one_duplicate_reads_as_many_drops.py`.

**Cost.** For such a duplicate, up to 1,048,576 packets are read ahead on both sides.
