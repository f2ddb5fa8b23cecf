# N440: after a witness's restart, a verifier kept every blocked packet, and skipped part of the chain

Status: fixed

**Found by.** A tester (a model), on the real programs. The fix of [N385](N385-late-packet-after-a-new-key.md) caused it.

**How it showed.** A firewall blocked 2,000 packets a second, with `memory_mib = 64`. 8 s after its witness's restart, the chain outgrew its tenant's share, and its backlog read `tap_blind`.

**Cause.** Records are forgotten oldest first. One from before the restart was kept for 30 s, and all later ones queued behind it, up to 65,536.

**Fix.** Past 8,192 records, those from before the restart make room too. Keeping them in a list of their own would be exact, and was not built: the pairing knows each record by its number in one list.

**Test.** `tests/bugs/verdicts/restart_hoards_blocked_packets.py`.

**Cost.** [N387](N387-blocked-packet-after-a-restart.md) is wider: a packet that comes out after the restart is known only until 8,192 later ones have been blocked.
For 30 s after a restart, a verifier still holds up to that many records for each function that blocks.
