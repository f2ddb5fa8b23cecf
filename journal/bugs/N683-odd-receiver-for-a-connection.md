# N683: on a link with a habit, a whole connection that is sent to an odd receiver reads clean

Status: fixed

**Found by.** A tester (a model), as a lead. N576 had named it as a cost.

**How it showed.** One connection in 100 went to a receiver that no other had, although they went to the same host. Its blocks were clean.

**Cause.** Any choice was a habit if the connection kept to it.

**Fix.** A choice that under a tenth of the link's packets have must also be one that a router would make. Either nearly all packets of that host have
it (the destination for a receiver, the source for a sender, either for the rest), or the link spreads connections: this path has at least a quarter
of an even share, or the link has split hosts over paths several times. The share alone doubted a public capture that was spread by address pairs.

**Test.** `tests/bugs/captures/odd_receiver_for_a_connection.py`.

**Cost.** A small connection that alone takes another path is `not_captured`. With the public captures spread over 16 receivers by address pairs,
two of five lose coverage: 10% and 0.5% of their packets. Sending all of one host's packets elsewhere, or a connection on a link that spreads them anyway,
writes the same files as a router and still reads clean.
