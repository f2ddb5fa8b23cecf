# N2711: In capture files, one keepalive that a NAT sends twice is told as an injection and a modification.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 4, and verdicts.md: "no packet is counted twice". One connection sends eight identical keepalives, and a NAT repeats one: 1 `inject` and 1 `modify`. Before 91793803 it was 1 `inject`.
A replay on the link before the NAT was counted twice then too (one random chain).
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Not traced. It is likely the fix of H823: copies of one packet are not `are_several`, so the extra frame no longer joins their family. With two such connections the answer is right.

**Test.** `Blame.N2711_*` has replaced the tester's script, which failed before the fix.

**Fix.** The guess was right. An unknown frame joins a family if any two packets have its contents, equal or not.
