# N2742: A packet that entered under `may_drop` reads `inject` if its function lets it go over 3 s after that is withdrawn.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** chains.md says that "A packet is judged by the permissions under which it entered its function", and one that may drop may hold a packet for 30 s. Promise 4 wants tampering proven.
A firewall held ten packets for 7 s, and lost `may_drop` 1 to 2 s after they had entered. All ten were told as injected. No node failed.
It showed in 5 runs of 5, and on d532ee2e and 27175e74 too (1 run each). When another function lost the permission, there was no finding (1 run).
In one run of random changes, retries that were held so read `reroute`.

**Cause.** `Grants::apply` took `may_drop` from the core's rules 3 s after the withdrawal, and the core then forgot what the function had blocked.

**Fix.** The core keeps the permission for 33 s, and the function owes each packet that entered after the withdrawal, as it did in the 3 s before.
We weighed a new list in the core of what was blocked. Filters and the excuses after a restart would each have needed the same.

**Cost.** Group 0 keeps the earlier settings 28 s longer. By reading, a drop in a stream of identical packets that has not drained since the withdrawal is only doubted for that time.

**Second fix.** That one hid deeds (N3100, N3101), and was replaced by the list that we had rejected: [what-a-hop-still-holds.md](../what-a-hop-still-holds.md).

**Test.** `HeldPackets.N2742_*` failed without the fix. `AChange.N2742_*` guards against a new excuse, and passed before too. The tester's script passed on the real programs (1 run).
