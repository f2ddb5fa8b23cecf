# N1081: in capture files, merged UDP that is cut across a NAT that renews IP ids reads as tampering

Status: fixed

**Found by.** A tester (a model), on the real program. [N950](N950-resized-udp-refused-as-merged.md)'s fix caused it.

**How it showed.** An honest `nat,normalize` function gave each datagram a random IP id. It was accused of 1,800 injections and 600 drops.

**Cause.** The first part had to have the merged datagram's IP id, which `normalize` may change.

**Fix.** The id counts only if the function lacks `normalize`.

**Test.** `tests/bugs/captures/merged_udp_no_longer_refused.py --ids`.

**Cost.** Such captures are refused again, and get no verdicts. That is [N821](N821-merged-udp-cut-across-a-nat.md), which stays open. No tester has tried this fix.
