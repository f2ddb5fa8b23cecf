# N520: a new follower of incidents skips what happens before it is first answered

Status: fixed

**Found by.** A tester (a model).

**How it showed.** `incidents --follow --cursor-file` was first run while its gateway was down. One packet was altered and 32 dropped. It then printed
the newest 20 incidents, without the tampering, said `current` and saved a cursor past it.

**Cause.** The last N were counted from the first answer, not from the request. The same held for a stream whose ledger group was silent, for
`observe --follow`, and for a follower that was restarted before it had saved a place.

**Fix.** A follower gets the last N of the time when it first asked, and all since.

- A stream of incidents that is answered over 0.5 s late searches back for both, and reads forward from before them. A reader that has tried
  before says for how long, in `waited`.
- `observe` does the same with plain reads.
- Until a cursor file exists, `FILE.start` holds when the first follower started.

The first attempt added only what had happened since. The tester's script still failed, on older incidents that had been among the last 20.
It also took a long search for a late one; only the read that fixes the feed's end counts. That read may itself take 1.5 s in an election,
which is not noticed (N602). The page needs nothing: its lists say that older incidents exist, and it promises only the latest blocks.

**Test.** `tests/bugs/clients/new_follower_skips_incidents.py`, `Claims.AStreamThatFindsItsLastOnesLateGivesAllSinceItWasAsked`,
`Claims.AReaderThatHasWaitedGetsAllSinceItFirstTried`, and two checks of followers in `tests/cli/commands_claims_check.py`.
`Claims.AStreamOpenedInAnOutageGivesNewsAndNoHistory` expected the last two as counted after the outage, which is this bug. It now expects
the two from before it, and the one since.

**Cost.** A new parameter, which a gateway of an earlier release refuses. A late follower may get more than N older ones: those of the 2 s before it started.
