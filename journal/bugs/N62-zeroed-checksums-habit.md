# N62: a link zeroes TCP checksums, and it passes as an offload

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** Clean: 16 of 3,000 with another source MAC, 16 of one host's 30, half of all, and one frame that
joined two segments.

**Cause.** A habit needed only 16 frames and half of a sender, and the link chooses the MAC that makes a sender. A
merged frame needed no habit.

**Fix.** A habit needs nearly all of the source address's checksums, and a tenth of the capture. Between that and a
plain oddity the block is `not_captured`, since a host that both sends and forwards looks the same. So is a rare merged
frame. The first case is now `modify`, and the others unknown. See [capture-habits.md](../capture-habits.md).

**Test.** `Accounting.ALinkCannotMakeAHabitOfZeroedChecksums`.

**Cost.** An honest capture with under 16 merged frames loses those blocks. A link that zeroes all checksums of hosts
that make a tenth of the capture still passes.
