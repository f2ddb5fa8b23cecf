# N576: on a link with a habit, one odd receiver, label, VLAN priority or trailer reads clean

Status: fixed

**Found by.** A tester (a model), on the real programs. K10's fix had left it.

**How it showed.** All four were clean, with exit 0.

**Cause.** Every change of addresses, link headers or trailer counted as the same one.

**Fix.** The new addresses, the new labels and the trailer's size must also be those of nearly all the connection's packets, or of many and a tenth of
the link's. To ask for many on the link alone would doubt every quiet host behind a router.
The first form ignored the old value, and doubted frames that are not IP, which share one connection.

**Test.** `tests/bugs/captures/odd_change_hides_in_habit.py`.

**Cost.** A connection whose next hop changes can be `not_captured`. Other bytes in a trailer of the usual size still fit the habit.
For an odd receiver from a connection's first packet on, see N680 and N683.
