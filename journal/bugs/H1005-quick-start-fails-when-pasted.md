# H1005: The manual's first example, pasted as it is printed, usually stops with 'no gateway is known'.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

docs/README.md begins with `up &`, `send &` and `observe web --follow`. In a new folder `observe` exits 2: "no gateway is known ... run this where you ran `chainwitness up`".
It is a race with `up` writing `gateways`. 5 of 6 first tries failed; with a wait for "is up", 0 of 9. Fix: put `chainwitness init` or a wait in the example, or let `--follow` wait for the file. Only the last makes the script pass.

**Test.** `tests/finds/newcomer/quick_start_fails_when_pasted.py`, which is expected to fail.

**Since then.** The manual no longer has that example. The tutorial runs `up` in one terminal, and the other commands in a second. The script pastes the old text, so we think that it is now wrong. A second model has yet to check that.
