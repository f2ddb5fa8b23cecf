# H1206: Lists of incidents keep old counts and acknowledgements, and say that they are current.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Keep "Not yet acknowledged" open with all history, or from a link with `from=`. Another key acknowledges.
- **Expected.** The row leaves or is marked
- **Seen.** No change in two minutes, under "Current". A row's count stays old too. A row that has the keyboard's focus is not redrawn.
- **Cause.** web/incident_set.js reads again only for moving periods; `draw` in incident_list.js

**What we did.** No cursor tells of an acknowledgement, so a list is now read afresh at each poll, or every 10 s once older rows have been asked for. A row that is held under the pointer after it has left the list says so.

**Test.** `Currency.test_*H1206_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
