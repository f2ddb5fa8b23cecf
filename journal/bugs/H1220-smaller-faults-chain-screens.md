# H1220: Smaller faults of the chain screens.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

after a restart, chains that never had a packet say "Some packets could not be checked". A "To" time in 2999 waits for ever, and times before
1970 silently show the last hour. A refused search adds "There may be more". The "Unconfirmed" pill breaks in two at 1280 px, and an IPv6 port on a phone.

**The earlier test.** `tests/finds/page/early_times_show_last_hour.py` is expected to fail. The refused search is fixed, as `refused_search_promises_more.py` beside it shows. Both use a scripted gateway.

**What closed it.** Set times are held to what the gateway takes, and named as given. An idle chain's gap reads "Some of the time went unchecked". Pills do not wrap, and a port goes to the next line whole.

**Test.** `tests/cli/page_details_check.py`, in Chromium. We saw its new cases fail without the fixes.
