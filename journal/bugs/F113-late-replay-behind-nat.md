# F113: A finding behind a NAT is named by its translated connection, if the NAT's witness missed that connection or the verifier has changed since

Status: open

**Found by.** A tester (a model).

**How it showed.** A link replayed a packet, and its connection had sent nothing in the 0.4 s before.

**Cause.** The verifier undid a translation only by the ties of that time.

**Fix.** In part. It now remembers each NAT's translations for 30 s, for at least 65,536 connections, so a late replay has its true name. The table is
not in the checkpoint, where it could take megabytes. So it gives only the name, and never decides the block. A connection whose every packet the
witness missed has no tie at all, nor has one whose only packet was inside as a log began ([N543](N543-finding-names-translated-connection.md)).

A developer (a model) weighed giving no name, as for N543, and did not build it. The new verifier has no tie that tells such a replay from an injection, so every injection below a NAT that no tie renames would lose its true name
for 30 s after each move.

**Test.** `BehindANat.ALateReplayIsNamedAsItWasSent`. `BehindANat.Open_F113_ALateReplayIsNamedAsItWasSentByTheNextVerifierToo` shows what is left.

**Cost.** Two lookups for each translated packet, and about 100 bytes for each connection, up to 17 MB a NAT. Neither was measured, and the verifier's
memory shares do not count it.
