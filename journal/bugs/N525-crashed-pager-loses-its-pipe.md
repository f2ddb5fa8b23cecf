# N525: a pager that crashes loses the incidents that sat in its pipe

Status: fixed

**Found by.** A tester (a model) suspected it, and a developer (a model) showed it on the real command.

**How it showed.** The reader of `incidents --follow --cursor-file` closed the pipe with an incident unread. The cursor had been saved past it, though the
manual says that a crash skips none.

**Cause.** The cursor was saved once the output was written, and a pipe holds 64 KiB.

**Fix.** The command waits until the pipe is empty before it saves, and ends with an error if the reader goes first. What the pager has read
and not acted on is beyond its reach.

**Test.** `test_a_cursor_is_not_saved_past_what_a_crashed_pager_left_in_its_pipe` in `tests/cli/commands_claims_check.py`. The check
`test_a_cursor_is_saved_only_past_what_was_printed` now reads the pipe while it waits for the cursor; it asserts the same.

**Cost.** With a cursor file, the command does not go on or end until its pipe has been read.
