# N420: `verify` accuses honest captures of hundreds of drops, if a late keepalive passes a blocked copy

Status: fixed

**Found by.** A tester (a model), with random traffic on the real programs. N267's fix caused it.

**How it showed.** A firewall blocks a fifth of all packets, and the last link delivers one in ten 60 ms late. The tester had false findings in 33 of 60 recordings, and in none before that fix.

**Cause.** A late packet was offered only the last copy before the frontier. If the firewall had blocked that one, it took a copy in the future, though its own lay just before. Those after it did the same.

**Fix.** It takes the last copy that was just overtaken and that no earlier capture skipped. Putting the later copy to the vote did not mend it.

With this and N421, 4,001 fresh random chains were run beside the program from before N267's and N345's fixes. Half came from the tester's generator, and half had more late packets, jitter and duplicates.
That program was wrong in 745, and this one in 97. It was wrong less often for every kind of clock fault, path fault and deed, with and without an entry or a firewall.
But in 8 chains only this one was wrong (N371, N424). It vouched for a harmed copy's block in 11, against 6 (N424), and had far fewer clean packets in 11 (N422).

**Test.** `tests/bugs/captures/late_copy_beside_blocked_one_accused.py`.

**Cost.** None.
