# N551: after a witness's restart, a function can replay a packet without limit for 30 s

Status: fixed

**Found by.** A tester (a model), on the real programs. The fix of [N451](N451-held-copies-after-a-restart.md) caused it.

**How it showed.** A function keeps back one packet of the first second after the restart, and later sends it 200 times. No finding tells of it.

**Cause.** The witness put in doubt every copy of a packet that had entered in that second. The excuse was never spent.

**Fix.** The witness says how often that packet was repeated, and held, in the first 3 s. The verifier excuses at most so many copies, and only those of which it has no record.
A packet that entered once has no excuse. The count is of packets that entered, so a function cannot raise it past what the tenant sent.
Spending the count in the witness was tried first. It went to copies that the verifier had records of, and N451 came back.

**Test.** `tests/bugs/verdicts/restart_lets_function_replay.py`, also with `--copies`.

**Cost.** A function can still send each of those repeats once more, with doubt and no finding. A new verifier counts them afresh.
