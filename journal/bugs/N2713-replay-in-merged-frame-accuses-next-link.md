# N2713: If a function repeats a segment and its output was captured merged, the honest next link is accused too.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 4. A bridge sends one of 400 segments twice. Beside the right `inject` at the bridge, the next link has 1 `inject` and a `drop` of 0 packets. It was the same before 91793803.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Not traced. The extra bytes lie inside a merged frame, so the exit's single segment is likely not known for them.

**Test.** `tests/finds/field/replay_in_merged_frame_accuses_next_link.py`, which is expected to fail.
