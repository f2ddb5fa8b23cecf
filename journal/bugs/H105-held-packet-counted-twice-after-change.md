# H105: A packet that a link holds across a new path, or a new `drop` or `send` selector, is counted as a drop and again as an injection.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** verdicts.md: "A dropped packet that turns up within 30 s is not also an injection", and "no packet is counted twice".
- **Seen.** A link holds a packet for 14 s. With a new permission or two new keys between, it is `drop 1` and `inject 1`. After the keys the injection has no `or` list.
- **Runs.** 3 of 3. 207f277 has it only for the two keys.

**Cause.** A new core, or an early renaming, forgot which packets a link had lost.

**Fix.** The core goes on across a permission, now also `nat` and `normalize`, and a second key keeps the former one.

**What is left.** A new core still forgets what a link has lost.

**Test.** `Changes.H105_*`, and `ANewCore.Open_H105_*` for what is left.
