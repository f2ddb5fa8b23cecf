# N402: fragments that passed a NAT byte for byte read `modify`

Status: fixed

**Found by.** A tester (a model). The fix of N367 caused it.

**How it showed.** An untranslated datagram had the hosts and id that the NAT had given to an unfinished one, within 4 s. Both its fragments read
`modify`.

**Cause.** Where a changed fragment was only doubted, an unchanged one was refused.

**Fix.** It is doubted too, as in [N400](N400-restart-makes-idle-nat-accused.md).

**Test.** `tests/bugs/verdicts/untouched_fragments_accused.py`.

**Cost.** None.
