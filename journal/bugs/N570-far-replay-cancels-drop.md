# N570: in capture files, a replay and a drop far apart cancel, and the dropped copy's block is clean

Status: fixed

**Found by.** A tester (a model), on the real programs. The fixes of N371 and N422 caused it.

**How it showed.** In a stream of 50 identical packets a second, among others, 7 of 10 runs vouched for the block, mostly with no finding.

**Cause.** The aligner took a copy for an extra one only if the count agreed, so it shifted all those between by one. Nothing parted the stream, its
counts agreed, and `CopyGate` erased the findings.

**Fix.** An extra copy needs no count if a packet that is like no other shows that the clock has not stepped. Both deeds are then told. And equal
counts no longer vouch for a long batch whose packets kept changing order, or whose clock was off at two times far apart.

The first rule took any off-time or overtaken packet for such a sign. Honest stalls and a function's own packets then spoilt whole streams. N580 is
what is left.

**Test.** `tests/bugs/captures/drop_and_far_replay_cancel.py`.

**Cost.** An honest stream of copies is unknown if it is reordered for longer than 0.4 s, or at all when they are under 10 ms apart, or if a clock
steps twice with nothing to part it.
