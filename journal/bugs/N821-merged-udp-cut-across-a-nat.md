# N821: in capture files, merged UDP that is cut across a NAT reads as tampering

Status: fixed

**Found by.** A tester (a model), on the real program.

**How it showed.** The capture before an honest NAT held merged datagrams, and the one after it held their pieces. 1,000 sends gave 1,000 drops and 3,000 injections, also with `normalize`.

**Cause.** `Interior` ties parts of TCP segments and of fragments, but not of datagrams. `Recut` does, but only under the same addresses and ports.

**Earlier tries.** In part. `verify` refuses, and names the cause, if one side of a NAT holds a datagram that looks merged and the other holds all its parts under other ends ([N950](N950-resized-udp-refused-as-merged.md), [N955](N955-merged-quic-across-a-nat.md)). It goes by their bytes, so a NAT that truncates is still found.
A NAT that may both drop and send is not refused: it was never accused, and a first version lost 75 honest chains that way. Tying the parts would be better, and was not tried.

In `random_merged.py`, seeds 1 to 400, honest chains accused went from 68 to none. Those 68 are refused, and so are 26 with a deed and merging. No chain without merging is refused, and no harmed packet is vouched for.
Tagging is random, so it is not run in CI. Not covered: captures in which no merged datagram has all its parts, in order, on the other side, and those snapped within the first 16 bytes of payload. Those still read as tampering.
Other snap lengths, new IP ids and slow parts are covered by [N1080](N1080-snapped-merged-udp-across-a-nat.md), [N1081](N1081-merged-udp-with-new-ip-ids.md) and [N1082](N1082-merged-udp-leaves-a-nat-slowly.md).

**Fix.** A frame that no tie could have explained is a gap, and the refusal is gone: [the design for capture files](../captures-by-counts.md).

**Test.** `tests/bugs/captures/nat_before_udp_cut_accused.py`, which no longer accepts a refusal.

**Cost.** Such blocks are `not_captured`. Tying the parts would make them clean, and was not tried.
