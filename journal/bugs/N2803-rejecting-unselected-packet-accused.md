# N2803: A firewall with `reject` is accused of injecting its errors about packets that the chain does not select.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** Honest traffic must get no finding where only some of it is watched. The chain had `select = ["not udp port 123"]`, and its firewall answered ten NTP packets with "port unreachable". All ten errors read `inject` (2 runs of 2).
When the chain left out another port, there was no finding (1 run). networks.md forbids selectors that `nat` or `normalize` would confuse, and says nothing of `reject`. 27175e74 has it too (1 run).

**Cause.** Only read. Selectors go by the outermost header, so the error is the chain's, and the packet that it quotes is not. The witness has no entry to tie it to. `["tcp", "icmp"]` should do the same for all rejected UDP.

**Test.** `tests/finds/history/rejecting_unselected_packet_accused.py`, which is expected to fail.
