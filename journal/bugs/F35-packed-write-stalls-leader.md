# F35: one refused write stalled a leader for 6 to 11 s

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** A command of 30 MB held ten million packed claims.

**Cause.** The leader unpacked and judged every write before anything looked at the command's size.

**Fix.** `parse_command` looks at the size first, counts the fields before protobuf makes a message for each, and stops unpacking at the
257th write. Reports are limited to 2 MiB.

**Test.** `Limits.ACommandWithTooManyWritesOrBytesIsNotUnpacked` and `UnpackingStopsAtTheLimit`. In the tester's script the refusal now
takes 0.2 s, which is the time to receive it.

**Cost.** None.
