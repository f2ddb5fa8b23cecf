# N2560: In capture files, a TCP segment that a hop lengthens is vouched for, and a NAT after that hop is accused.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), with the first run of the seeded test of permitted functions: 13 of 300 chains.

**How it showed.** One byte was appended to a segment. That read as `inject`, in two chains with the segment's own block clean or intact. In four, an honest function further on got a `modify` too.

**Cause.** The frame was taken for two segments that an offload had merged: its own, and a piece of the next that differs.

**Fix.** A frame with only one sound piece is taken as merged only if it shows an offload's traces, or its capture has merged others.

**Cost.** In a capture that merges, the two cannot be told apart, and the old reading stays.

**Test.** `Seed/PermittedChain.*`, which failed without the fix.
