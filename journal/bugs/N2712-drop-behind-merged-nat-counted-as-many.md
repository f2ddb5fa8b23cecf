# N2712: If a NAT's output was captured merged, one segment that the next link drops is told as four drops.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** captures.md: "A packet has arrived once each of its bytes has, exactly once." The NAT's output has four segments to a frame, and the exit has them singly, but for one. That is 4 `drop`, though three of those arrived whole. It was the same before 91793803.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Not traced. It is likely H831's: one lost piece loses all the packets of its merged frame. That fix only widened the excuse for counted losses.

**Test.** `tests/finds/field/drop_behind_merged_nat_counted_as_many.py`, which is expected to fail.
