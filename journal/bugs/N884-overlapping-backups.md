# N884: `backup` reports success for a cut-off file, if a second one to that path has begun

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** An operator ran a slow backup's command again, and ended the second once the first had succeeded. `restore` said that the file was cut off.

**Cause.** Both wrote `FILE.unfinished`. The second replaced it, and the first renamed the second's into place. `export` had the same mistake.

**Fix.** Both now use `DraftFile`, as `tag` does: each command has a file of its own with no name. It is published only if the path is still free, so the slower command fails with `exists already`.
A first attempt locked `FILE.unfinished`, and was dropped on finding that this class existed.

**Test.** `tests/bugs/operator/overlapping_backups_leave_cut_file.py`. The tester's script waited for the draft's name, and now waits for the second command's first request. It fails on the old program.

**Cost.** None. A killed command no longer leaves a file with keys in it.
