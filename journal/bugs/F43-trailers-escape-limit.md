# F43: bytes after the IP packet escaped the witness's 64 MiB a chain

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** Small IP packets in frames of 60 KB made the witness grow without a limit.

**Cause.** It copied whole frames, and counted their IP bytes.

**Fix.** It copies only the IP packet, frees it as soon as it has left, and also counts its index entries, answers and gaps.

**Test.** `Witness.KeepsNoCopyOfWhatFollowsTheIpPacketInAFrame`. With the tester's script the witness grew by 5 MiB, in our run.

**Cost.** A packet that is inside counts about 1.3 KB more than its size, so the limit holds fewer small ones. Traces and translations have limits of
their own, by count.
