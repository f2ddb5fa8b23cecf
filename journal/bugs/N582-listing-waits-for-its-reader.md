# N582: a listing with a cursor file hangs if its parent waits for it before reading

Status: fixed

**Found by.** A tester (a model), on the real programs. N525's fix caused it.

**How it showed.** `incidents --cursor-file` never ended.

**Cause.** It waited for its pipe to be read, and the parent for it to end.

**Fix.** Only a follower waits without end. A listing waits a second, and then saves its place if the reader is still there. Not to save would give
such a parent the same incidents for ever.

**Test.** `tests/cli/commands_claims_check.py`. See `test_a_listing_ends_and_saves_its_place_before_it_is_read`.

**Cost.** A reader that dies later than that with a listing unread loses it, as before N525.
