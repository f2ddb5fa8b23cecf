# N120: a link on the receiver's own host can have a packet's checksum finished in the wrong place, which harms it after the last tap, and it reads clean

Status: open

**Found by.** A developer (a model), while fixing F69.

**How it showed.** A packet socket sends a frame whose bytes are as a sender leaves them, and tells the kernel another offset for its checksum. The tap logs a whole packet, and the device sends a spoilt one.

**Cause.** A program cannot read `csum_start` or `csum_offset`. It needs a process on the host of a `tx` point, since no cable carries them. A later tap finds the change, so it hides only at the exit, or as a policy drop.

**Fix.** None. The one helper that looks at those fields, `bpf_skb_change_tail`, cuts the frame if it succeeds. A copy sent to a second device, with no checksum offload, would show the finished bytes, as
[the copy of a merged frame](../asking-linux-how-it-cuts.md) does. That is a clone and a sum for nearly every packet, and was not tried.

**Test.** `CuttingTest.Open_N120_AChecksumThatIsFinishedInTheWrongPlaceShows`.

**Cost.** None.
