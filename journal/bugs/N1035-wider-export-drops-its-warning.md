# N1035: a wider export drops its warning, and still lacks the tampered verdict

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** On a quiet chain the tagger's clock was two hours slow for 9 s, and a packet was altered. The export of those seconds was INCOMPLETE. The export of the hour said "0 tampered", with no note.

**Cause.** Only a period's ends were held against the clock's steps. An export takes in misdated verdicts only if they lie between two that are dated within its period.

**Fix.** `clock_stepped` is also set if a set-back came within the period, and verdicts beside it are left out of the file. A step back to before the period counts too if it left no set-back, and the file omits earlier verdicts.
A period that takes in the wrong dates is whole. Adding those verdicts to the narrower file was weighed, but would change what a signed period means.

**Test.** `tests/bugs/clients/wider_export_drops_its_warning.py`, and `Claims/WrongSpell.AnExportAroundItHoldsItsVerdictsOrSaysSo` for slow and fast clocks.

**Cost.** A whole export can say INCOMPLETE if its period holds a step back before its first verdict or after its last. A verdict that is over 15 s late counts as such a step.
See also [N1125](N1125-export-whole-just-after-outage.md) and [N1126](N1126-small-step-spoils-far-export.md).
