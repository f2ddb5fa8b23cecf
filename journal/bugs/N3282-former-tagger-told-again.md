# N3282: After many changes, a new verifier reads a former tagger's log again, and gives one of its blocks a second verdict.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in 1 of 250 fresh seeds of `NetworkFaults.ChangesAndFailoversHideNothing`, 5057. The code of 73ce32a2 has it too. It was not shown on the real programs.

**How it showed.** A tagger had left 30 s before, and all its blocks had their verdicts. The next verifier gave block 0 of its log a second, open-ended one.

**Cause.** A checkpoint needs the settings from before a new key for 36 s, and over 32 changes had pushed those out. `span_from` then also ignored which lists of instances the checkpoint had passed. So the tagger was read again, with no mark.

**Fix.** Those lists stay passed, whichever settings are left.

**Cost.** None.

**Test.** `Taggers.N3282_*`. We saw its story give the second verdict without the fix.

**The sweep's other failures.** In 5037, 5057 and 5101, deeds got no finding, in times that were told as unknown. With room for 120 earlier settings all were found, so that is [N2881](N2881-many-changes-push-out-unread-settings.md).
In 5114 and 5152 the rig called a deed hidden, though a finding with its kind, hop and time is there. It seems to have given that to an earlier deed of the same kind and hop. That was only read.
