# H504: An acknowledgement that a gateway retries across a failover is applied twice, and wipes out a later one that was confirmed.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/replication.md, "Reads and retries": "A command can therefore be committed twice, and each state machine refuses or ignores the repeat."
- **What happens.** Ann's note is saved and shown, but the leader's answer to her gateway is lost. Bob's note replaces it, and is confirmed and shown. The leader dies, Ann's gateway sends the command again, and Bob's note is gone for good. Each sent one request, and each got a 200. It all has to fall within the gateway's 1.5 s.
- **Cause.** `pb::Acknowledge` has no id, and `acknowledge` in src/ledger/acknowledgement.cc overwrites whatever is there.
- **Runs.** 3 of 3. The control passes. 207f277 has no acknowledgements.
- **Proposed fix.** Give each acknowledgement an id, and keep the last few ids in the incident.

**What we did.** [An acknowledgement covers what its author saw, and erases no note](../acknowledgements.md). Each has an id, and an incident knows its last 16.

**Test.** `Notes.H504_*`. The script that first showed it passes.
