# H1211: Smaller faults of the incident screens.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

"Not yet acknowledged" leaves out `info` incidents, yet says "That is all". A read key is offered the form. A half-typed note is lost on opening
a block. At 320 px the page scrolls sideways, and on a phone "Behind" covers the heading. In German the separators are mixed ("98.8% of 130.648").

**The earlier test.** `tests/finds/page/narrow_page_scrolls_sideways.py` is expected to fail. The first fault is fixed, as `unacknowledged_leaves_out_info.py` beside it shows. Both use a scripted gateway.

**What closed it.** The list of chains says whether the token may acknowledge, and the form is offered only then. The last half-typed note is kept. The header shrinks on a narrow screen, and the warning sits at the bottom there. Numbers already went by one locale.

**Test.** `tests/cli/page_details_check.py`, in Chromium. We saw its three new cases fail without the fixes. The separators have no test.
