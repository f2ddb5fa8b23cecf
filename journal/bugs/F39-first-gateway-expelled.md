# F39: with the first gateway expelled, every change failed, and the operator's token was sent to it

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `operator/first_gateway_blocks_changes`: `status` worked, and five changes failed.

**Cause.** A change is never repeated, and always went to the first gateway listed. Nothing took an expelled one off the data
folder's list.

**Fix.** `server expel` takes the server's gateways off that list. A command also finds one that reaches
the cluster before it sends a change. A list given by `--gateway` is the operator's to mend.

**Test.** `Fixed_F39_first_gateway_blocks_changes`.

**Cost.** One more request before a command's first change.
