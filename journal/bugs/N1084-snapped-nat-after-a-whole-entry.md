# N1084: a NAT is accused if its captures are snapped and the entry capture is whole

Status: fixed

**Found by.** A developer (a model), on the real program, while checking [N1080](N1080-snapped-merged-udp-across-a-nat.md)'s fix. It is older than that fix.

**How it showed.** Both captures of an honest NAT had a snap length of 128. Its 400 datagrams read as 400 drops and 400 injections. If short datagrams were mixed in, the long ones read as `modify`.

**Cause.** Not traced. A leaving packet is probably tied to the entry's whole one, not to the snapped one that the NAT was given. There is no finding if the entry has the same snap length.

**Earlier tries.** None was tried: it was found too late to test one.

**Fix.** A frame that no tie could have explained is a gap: [the design for capture files](../captures-by-counts.md). The blocks were `not_captured` at best, since they are snapped.

**Test.** `tests/bugs/captures/snapped_nat_after_whole_entry_accused.py`.
