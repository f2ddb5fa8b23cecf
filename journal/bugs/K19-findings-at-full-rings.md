# K19: when tampering meets full rings, findings may name untouched packets, or have the wrong kind, count or block

Status: open

**Found by.** The closing fault check of `9bb1a7a`: 13 such findings in four runs (not our runs).

**How it showed.** With `faults --seed 77208 --seconds 70 --rate 40000 --chains 80 --servers 4 --only everything_pause --tamper 0.002`.

**Cause.** Not traced.

**Fix.** None was tried, and the seeds have not been run again since the verifier's handling of budgets changed.

**Test.** None yet: no case is known that fails every time.

**Cost.** None.
