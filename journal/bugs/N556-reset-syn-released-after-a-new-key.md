# N556: a SYN that was reset gets no finding if it is let through after a new key

Status: fixed

**Found by.** A tester (a model), as a lead. A developer (a model) repeated it on the real programs.

**How it showed.** A firewall answers a SYN with a reset, and lets it through 6 s later. That reads `inject`, but clean if the key changed in between.

**Cause.** The earlier settings' ties refused the packet, but the witness took that for no answer. It then found the packet among those that the function may still hold.

**Fix.** A packet that those ties refuse is struck from that list.

**Test.** `tests/bugs/verdicts/reset_syn_released_after_new_key.py`, also with `--honest`.

**Cost.** In a log's first 3 s it is in doubt, like any packet from before.
