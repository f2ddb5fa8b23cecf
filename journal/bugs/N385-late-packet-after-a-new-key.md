# N385: a blocked packet that came out late read `inject` after a new key, or a restart of its witness

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** A function with `may_drop` held one packet for 8 s. That gives no finding, but it did if the key changed or the witness restarted meanwhile.

**Cause.** Only the witness remembered blocked packets for 30 s, and it forgot them with each log. The verifier had a rule for such a packet after a restart, but dropped its own record after 3 s.

**Fix.** The witness keeps them through a change of settings, with their key, and tries that key on each packet that it cannot place (`src/tap/holdovers.h`). The verifier keeps a hop's last 1,024 for 30 s,
and after a witness's restart 8,192 ([N440](N440-restart-hoards-blocked-packets.md)). Both go by the packet's digest, once for each that entered, so nothing else is excused.

Excusing every extra packet for 30 s after a new log would hide injections, and so would excusing as many as were blocked, since a firewall blocks what it likes.
What is left is in [N386](N386-dropped-packet-after-a-new-key.md), [N387](N387-blocked-packet-after-a-restart.md) and [N441](N441-held-packet-reads-modify.md).

**Test.** `HeldPackets.*`, and `tests/bugs/verdicts/late_packet_after_new_key_accused.py`, which failed before with a key and with a restart.

**Cost.** A witness keeps an old key in memory for up to 30 s, and for each, digests a new packet once more. It keeps eight at most. A verifier holds up to 1,024 more records for each function that blocks,
and for 30 s after its witness's restart up to 8,192.
