# H1211: Smaller faults of the incident screens.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

"Not yet acknowledged" leaves out `info` incidents, yet says "That is all". A read key is offered the form. A half-typed note is lost on opening
a block. At 320 px the page scrolls sideways, and on a phone "Behind" covers the heading. In German the separators are mixed ("98.8% of 130.648").

**Test.** `tests/finds/page/narrow_page_scrolls_sideways.py` is expected to fail. The first fault is fixed, as `unacknowledged_leaves_out_info.py` beside it shows. Both use a scripted gateway.
