# N7201: After a new key a chain reads as behind, and `status` says `STUCK`, though no verdict is late.

Status: fixed
Class: LATE

**Found by.** A developer (a model), in `bench cloud`: 0.8 s after the new key the chain was behind for 0.2 s, while no verdict took 1.85 s.

**Cause.** A new log waits behind the old one's last round. Meanwhile the judge held the chain's completeness at its mark, a round earlier, in case a record had to stand for lost blocks. A log that continues the last one from its first block gets no record.

**Rule.** Such a log holds nothing back. In the test's five runs the worst lag fell from 2,152 to 1,771 ms.

**Not this bug.** [N7202](N7202-late-for-a-moment-in-a-cloud.md) has two other causes of such moments.

**Test.** `Migration.N7201_*`. Two of its five fail without the fix.
