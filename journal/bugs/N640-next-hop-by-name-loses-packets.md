# N640: an inline tap whose next hop is changed to a host name loses packets until it has looked that up

Status: fixed

**Found by.** The project's own documents, as a part of [K84](K84-changes-lose-packets.md). A developer (a model) showed it on the real programs.

**How it showed.** With a name server that took 0.5 s, a new egress by name lost 153 of 2,400 packets, and a move to an exit on a named host 152. They read `tap_overflow`.

**Cause.** The tap switched at once, and had no address to send to.

**Fix.** A tap that forwards the chain keeps the old settings until the first look-up has ended. It confirms only what it has saved, and saving waits behind the look-up on one thread. So the cluster
sees a tap that is late, and keeps the old path open. Other chains do not wait. If the look-up fails, the tap switches all the same and counts what it cannot send.

**Test.** `tests/bugs/operator/next_hop_by_name_loses_packets.py`, also with `--exit`, and the `NamedEgress` tests.

**Cost.** That tap follows the change later by one look-up. As with any late tap, blocks of that time may read `tap_blind`.
