# N950: in capture files, datagrams that begin and end alike are refused as merged UDP

Status: fixed

**Found by.** A tester (a model), on the real program. [N821](N821-merged-udp-cut-across-a-nat.md)'s refusal caused it.

**How it showed.** A NAT rewrote two SIP messages, and `verify` refused the captures instead of reporting it. It also refused an honest firewall that joined one fragmented message and blocked two short ones.

**Cause.** A shorter datagram counted as a part of a longer one if their first or last 16 bytes agreed. In a text protocol they often do.

**Fix.** The parts must make up every byte of the merged datagram. They must be one connection's datagrams in a row, close in time, and the first must have its IP id.

**Test.** `tests/bugs/captures/resized_udp_refused_as_merged.py`, plain and with `--honest`.

**Cost.** Captures with no whole set of parts are no longer refused, and read as tampering, as they did before that refusal. A short snap length, a NAT that renews IP ids and slow parts did that too, until N1080, N1081 and N1082 eased this rule. See [N821](N821-merged-udp-cut-across-a-nat.md).
