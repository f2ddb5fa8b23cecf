# P33: An acknowledgement covered more than its author read, and authors and notes were lost.

Status: fixed
Class: LOSS

**Found by.** Two testers (models) of ee3e5331. An incident that was read at 12 packets was still acknowledged at 2,612. Nothing said how much one covered. An author who left no note vanished when another added one, an empty note took an acknowledgement over, and a key's sixth note erased its first.

**Cause.** The form took what it had "seen" from each poll, and every note was an acknowledgement. The ledger kept earlier notes and not earlier acknowledgements, and made room in silence.

**Rule.**

- The form covers the incident as it was opened. Its button names the count, and what came later is included only by a press of its own.
- A note on an acknowledged incident has `note_only`, and renews nothing.
- The API, the commands and the page give the count that was covered, and what has come since.
- Every author stays. One who adds no note and has seen no more is listed, and takes nothing over.
- Only `replaces` erases a note. With no room left the answer is 409.

Stored commands lack `keeps_all`, and replay as before.

**What lost.** Keeping room for five entries. Authors with no note now take one each, so a sixth colleague could not have acknowledged. The room is 20 entries, in the same 5,000 bytes of notes.

**Test.** `Acknowledgements.P33_*` in `tests/gateway/acknowledgement_test.cc`, and `Truth.test_P33_*` in `tests/cli/page_truth_check.py`. The latter fail on the former page. Of the former, three were seen to fail with the gateway's half of the fix left out, and the one for the limit with room for one more.
