# K6: when all nodes were paused until their rings filled, the lab reported packets that are in no block

Status: fixed

**Found by.** The closing fault check of `9bb1a7a`, with `faults --only everything_pause` (not our runs).

**How it showed.** As `block_skipped` and `packet_count`, also with no tampering.

**Cause.** A packet that a full tagger's ring lets pass is in no block. Some such times had no record at all, and the lab's checker wanted a block for every packet even where there is one.

**Fix.** Each such time has a record (K5, N5), which is what promise 8 asks for. The checker now takes a record that names the tagger for the packets of its own time, and for no others. A block may lack only
as many packets as lie in such a time, and the record excuses no tampering in a block that has all its packets.

**Test.** `UnloggedCheckerTest`. Its first case is K108's former open test, widened to blocks that are cut short. The other three plant faults beside a record.

The original command does not fill a ring on four cores, where it ends in `no_recovery`. Large packets do: `faults --seed 77020 --seconds 50 --rate 30000 --traffic bulk --chains 8 --servers 2 --only everything_pause`, with no
tampering, left 262,100 packets to records, and had no violation. Two runs with tampering had neither `block_skipped` nor `packet_count`.

**Cost.** None.
