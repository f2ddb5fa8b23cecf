# N3391: In capture files, an honest firewall is accused if it blocks a segment and passes a shorter repeat, with IPv6 or IP ids of 0.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), beside [N3443](N3443-nat-blocked-then-resent-accused.md), on the real programs of 73ce32a2.

**Cause.** The repeat was taken for a piece of the blocked segment, whose rest never leaves.

**Test.** `tests/bugs/captures/firewall_shorter_repeat_accused.py`. Before the fix it gave one `modify`, and its control none.

**Fix.** A frame that equals a whole packet begins another only if more of that one follows within 256 frames, or the clock rules the whole one out (`Reconciler::match`).
