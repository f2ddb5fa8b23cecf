# N1082: in capture files, merged UDP whose parts leave a NAT slowly reads as tampering

Status: fixed

**Found by.** A tester (a model), on the real program. [N950](N950-resized-udp-refused-as-merged.md)'s fix caused it.

**How it showed.** An honest NAT let out the 16 parts of each send at 1 Mbit/s. It was accused of 9,600 injections and 600 drops.

**Cause.** A run of parts was forgotten 100 ms after its first.

**Fix.** Old runs are forgotten only when 256 are being followed and room is needed.

**Test.** `tests/bugs/captures/merged_udp_no_longer_refused.py --slow`.

**Cost.** Such captures are refused again, and get no verdicts. That is [N821](N821-merged-udp-cut-across-a-nat.md), which stays open. No tester has tried this fix.
