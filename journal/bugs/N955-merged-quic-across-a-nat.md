# N955: in capture files, merged QUIC that is cut across a NAT is not refused, and reads as tampering

Status: fixed

**Found by.** A tester (a model), on the real program.

**How it showed.** An honest NAT was given 600 merged sends, and blocked the last. `verify` reported 1,797 injections.

**Cause.** [N821](N821-merged-udp-cut-across-a-nat.md)'s check kept one merged datagram for each beginning of 16 bytes. All of a QUIC connection's can begin alike, so only the last was looked for. A last part of under 16 bytes was missed too.

**Fix.** It keeps a hash of every merged datagram, and looks up the running hash of the parts, whatever the size of the last.

**Test.** `tests/bugs/captures/merged_quic_across_nat_accused.py`, plain, with `--short` and with `--no-ids`.

**Cost.** Such captures are refused, and get no verdicts. That is N821, which stays open.
