# N572: in capture files, a copy that is held until a blocked one was due reads clean

Status: fixed

**Found by.** A tester (a model), with random traffic on the real programs. N422's fix caused it.

**How it showed.** A copy held for 2 s after a function that may drop was clean, with exit 0.

**Cause.** It was on time for a copy that the function had blocked, and the hop's counts agreed.

**Fix.** The census also sums which copies each capture was taken to hold. If a hop's counts agree and those sums do not, a batch longer than 0.4 s is
not vouched for.

**Test.** `tests/bugs/captures/held_copy_fills_blocked_slot.py`.

**Cost.** An honest stall beside a blocked copy can leave its block unknown: 1 of 400 random chains. So can blocked copies in a stream too dense for
the clock.
