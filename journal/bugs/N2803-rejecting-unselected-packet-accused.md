# N2803: A firewall with `reject` is accused of injecting its errors about packets that the chain does not select.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** Honest traffic must get no finding where only some of it is watched. The chain had `select = ["not udp port 123"]`, and its firewall answered ten NTP packets with "port unreachable". All ten errors read `inject` (2 runs of 2).
When the chain left out another port, there was no finding (1 run). networks.md forbids selectors that `nat` or `normalize` would confuse, and says nothing of `reject`. 27175e74 has it too (1 run).

**Cause.** Selectors go by the outermost header, so the error is the chain's, and the packet that it quotes is not. The witness has no entry to tie it to. `["tcp", "icmp"]` should do the same for all rejected UDP.

**Fix.** The witness of a function with `reject` keeps the packets that the chain leaves out in ties of their own. A packet that it cannot otherwise tie may be an answer to one of those, and nothing else.

**What lost.** Selecting an error by the packet that it quotes would let forged errors pass unchecked. One set of ties for both could take a selected packet for a lookalike that no log has.

**Cost.** Such a witness also copies the packets that it does not log, and may use the memory of its ties twice.

**Test.** `Permissions.N2803_*`, in which an error about no packet is still told. The tester's script passed on the real programs (one run).
