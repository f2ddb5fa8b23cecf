# N680: on a link with a habit, an odd change to a connection's only packet reads clean

Status: fixed

**Found by.** A tester (a model), on the real programs. N576's fix had left it.

**How it showed.** One DNS query in 3,000, each with its own port, got another receiver or a 60-byte trailer. Its block was clean, with exit 0.

**Cause.** A choice was the link's habit if nearly all of the connection's packets had it, and one of one is all.

**Fix.** A choice that a link makes for one packet alone is no habit, unless the link makes several different ones for like frames. It must then also
pass N683's rule. A first form asked for 16 different ones, and doubted a public capture that was spread over 16 paths.

**Test.** `tests/bugs/captures/odd_change_on_lone_packet_clean.py`.

**Cost.** Behind a router with under four receivers, the only packet to a quiet host makes its block `not_captured`.
