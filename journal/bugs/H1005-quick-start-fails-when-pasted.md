# H1005: The manual's first example, pasted as it is printed, usually stops with 'no gateway is known'.

Status: not a bug
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

docs/README.md begins with `up &`, `send &` and `observe web --follow`. In a new folder `observe` exits 2: "no gateway is known ... run this where you ran `chainwitness up`".
It is a race with `up` writing `gateways`. 5 of 6 first tries failed; with a wait for "is up", 0 of 9. Fix: put `chainwitness init` or a wait in the example, or let `--follow` wait for the file. Only the last makes the script pass.

**Test.** It was `tests/finds/newcomer/quick_start_fails_when_pasted.py`.

**Since then.** The manual no longer has that example. The tutorial runs `up` in one terminal, and the other commands in a second. The script pastes the old text, so we think that it is now wrong.

**A second model agrees.** No page now starts `up` in the background. On d532ee2e the old text still failed, and with the wait that the tutorial implies, 8 of 8 tries gave clean verdicts. The script is deleted.
