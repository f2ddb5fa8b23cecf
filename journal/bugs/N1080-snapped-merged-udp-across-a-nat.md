# N1080: in snapped captures, merged UDP that is cut across a NAT reads as tampering

Status: fixed

**Found by.** A tester (a model), on the real program. [N950](N950-resized-udp-refused-as-merged.md)'s fix caused it.

**How it showed.** With a snap length of 256, an honest NAT was accused of 1,800 injections and 600 drops. `verify` had refused such captures before.

**Cause.** The check for merged UDP needed every byte, so it skipped snapped frames.

**Fix.** Where bytes are missing, the first 16 must agree and the parts' sizes must add up. They must also be cut as an offload cuts: all of one size but a shorter last. No later part may begin another merged datagram, so a NAT that lets out only first parts is still found, unless they all begin alike.

**Test.** `tests/bugs/captures/merged_udp_no_longer_refused.py`, plain, with `--back` and with `--whole-parts`. `--truncate` checks that tampering is still found.

**Cost.** Such captures are refused again, and get no verdicts. That is [N821](N821-merged-udp-cut-across-a-nat.md), which stays open. In snapped captures, sizes that add up by chance can cause a refusal. No tester has tried this fix.
