# K6: when all nodes are paused until their rings fill, the lab reports packets that are in no block

Status: open

**Found by.** The closing fault check of `9bb1a7a`, with `faults --only everything_pause` (not our runs).

**How it showed.** As `block_skipped` and `packet_count`, also with no tampering.

**Cause.** A packet that a full tagger's ring lets pass is in no block. Some such times had no record at all, and the lab's checker wants a block for every packet even where there is one.

**Fix.** Each such time now has a record (K5, N5). The checker does not accept it yet, and the seeds have not been run again.

**Test.** None yet.

**Cost.** None.
