# N20: a saved verdict dated before 1970 stopped `observe` at that verdict for good

Status: fixed

**Found by.** The new fuzz target for ledger commands, in its first seeded run.

**How it showed.** The gateway wrote a time in 1803, and the reader of verdicts, which the commands share, refused it as malformed.

**Cause.** Any 64-bit time could be saved and shown, but only those from 1970 to 2261 could be parsed. A stolen server can save one, and so
could a tagger whose clock starts near 1970.

**Fix.** A time outside that range is shown as the nearer end of it. Refusing it at the ledger would have stopped an honest chain with a
wrong clock.

**Test.** The times in `tests/base/text_test.cc`, and `Mutation.DamagedInputIsRefusedOrHandled` for `ledger`.

**Cost.** None.
