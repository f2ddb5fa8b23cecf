# N681: in capture files, a copy that is held into a pause reads intact if it is sent again much later

Status: fixed

**Found by.** A tester (a model), on the real programs. N571's fix had left it.

**How it showed.** A keepalive was held for 5 s while 50 packets passed. Its block was intact or clean, with exit 0.

**Cause.** The aligner did not ask whether a packet was held if any other copy of it was still expected, even one that was due 15 s later.

**Fix.** It stops asking only if a copy is on time. Otherwise the next packet shows whether the clock and the path ran on. If they did, it is a drop,
unless a later copy had been sent by then, or within 0.4 s: it may be that one, and its blocks are `not_captured`.

With N682's fix, the harmed blocks vouched for in 2,000 of the tester's random chains fell from 13 to 1. In that one, a stall of the whole path
seems to cover the hold. In 1,800 others they fell from 12 to 6. Of the two that were looked at, one is like N580 and one is N686.
A lead from a third set of chains: a packet was intact though held into a pause after only about seven packets, themselves reordered, had passed it. The aligner counts only those that came in order.

**Test.** `tests/bugs/captures/held_into_silence_vouched.py`.

**Cost.** A copy that comes off time after a pause, just after its twin was blocked, can make their blocks `not_captured`.
