# N443: an IPv6 datagram that loses a fragment and is sent again gets a stock firewall accused

Status: fixed

**Found by.** A tester (a model), on the real programs. It is older than the fix of [N380](N380-lost-fragment-accuses-firewall.md), which did not reach it.

**How it showed.** The same datagram is sent again within 4 s on a quiet chain, and arrives. The firewall's "reassembly time exceeded" about the first try reads `inject`. With 200 packets a second beside them it does not.

**Cause.** By reading: Linux cuts the joined datagram anew, with a new id. The first fragment that leaves fits both that entered, and the witness takes the older, which is the one that stayed inside.
It then remembers the second try's id, and the error quotes the first's.

**Fix.** Of two first fragments that fit as well, the witness takes the one whose datagram has more fragments inside. The other stays, and the error is checked against it.

**Test.** `tests/bugs/kernel/resent_datagram_accuses_firewall.py` and `Errors.OneIsAboutTheTryThatLostAFragment`.

**Cost.** None.
