# N2742: A packet that entered under `may_drop` reads `inject` if its function lets it go over 3 s after that is withdrawn.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** chains.md says that "A packet is judged by the permissions under which it entered its function", and one that may drop may hold a packet for 30 s. Promise 4 wants tampering proven.
A firewall held ten packets for 7 s, and lost `may_drop` 1 to 2 s after they had entered. All ten were told as injected. No node failed.
It showed in 5 runs of 5, and on d532ee2e and 27175e74 too (1 run each). When another function lost the permission, there was no finding (1 run).
In one run of random changes, retries that were held so read `reroute`.

**Cause.** Only read. `Grants::apply` takes `may_drop` from the core's rules 3 s after the withdrawal, and `Counter::longest_hold` then falls to 3 s, also for the packets that were blocked before.

**Test.** `tests/finds/history/withdrawn_may_drop_accuses_held_packets.py`, which is expected to fail.
