# N443: an IPv6 datagram that loses a fragment and is sent again gets a stock firewall accused

Status: fixed

**Found by.** A tester (a model), on the real programs. It is older than the fix of [N380](N380-lost-fragment-accuses-firewall.md), which did not reach it.

**How it showed.** The same datagram is sent again within 4 s on a quiet chain, and arrives. The firewall's "reassembly time exceeded" about the first try reads `inject`. With 200 packets a second beside them it does not.

**Cause.** By reading: Linux cuts the joined datagram anew, with a new id. The first fragment that leaves fits both that entered, and the witness takes the older, which is the one that stayed inside.
It then remembers the second try's id, and the error quotes the first's.

**Fix.** If the try with more fragments is the one that stays inside, the witness remembers the other in its place, and checks the error against that. Tying the fuller try at once caused [N554](N554-lost-fragment-accuses-renumberer.md).

**Test.** `tests/bugs/kernel/resent_datagram_accuses_firewall.py` and `Errors.OneIsAboutTheTryThatLostAFragment`.

**Cost.** None.
