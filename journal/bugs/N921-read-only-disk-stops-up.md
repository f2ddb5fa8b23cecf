# N921: under `up`, taps do not start from a read-only disk

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** With [N887](N887-read-only-disk-stops-tap.md)'s fix a tap started under `run`, but not under `up`, which the package uses. None of 600 packets arrived.

**Cause.** The supervisor could not open the node's log file. Once that was mended, nor could the node.

**Fix.** Both go on without the file, and write to the supervisor's output.

**Test.** `tests/bugs/operator/read_only_disk_stops_up.py`.

**Cost.** A `--log` that cannot be opened is an error in the output, and no longer stops the node.
