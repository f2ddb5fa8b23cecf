# N441: after a new key or a witness's restart, a firewall's held packets read `modify`

Status: fixed

**Found by.** A tester (a model), on the real programs. It is older than the fix of [N385](N385-late-packet-after-a-new-key.md), which did not reach it.

**How it showed.** A function with `may_drop` blocks a tenth of a connection's packets, and holds another tenth for 4 s (1 s is enough). Some that come out in the first 3 s of a new log read `modify`.

**Cause.** For those 3 s the witness does not say that it knows such a packet, and after a restart it cannot. The verifier pairs it with a blocked packet of the same connection,
without asking whether it may have entered before the log began.

**Fix.** The verifier already excused such a packet as an injection. It now does not take it for an altered one either: in the first 3 s of the log, or later if the link before lost it while the witness was blind.
The packet that it would have been paired with is not counted as blocked, since the witness does not list it. Setting the witness's `kExcusedAtFirst` to zero had been tried before, and cannot reach a restart.

**Test.** `HeldPackets.NoneIsTakenForABlockedOneThatWasAltered` and `tests/bugs/verdicts/held_packet_after_new_key_reads_modify.py`, with a key and with a restart.

**Cost.** What a function with `may_drop` alters in the first 3 s of its witness's log is `unverifiable`, and no longer `modify`.
