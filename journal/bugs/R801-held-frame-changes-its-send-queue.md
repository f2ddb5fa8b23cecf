# R801: At a `tx` point with several send queues and no XPS, holds reorder a connection.

Status: fixed
Class: HARM

**Found by.** A reviewer (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** 16 to 22% of a guest's datagrams were overtaken.

**Cause.** Linux chooses a forwarded frame's send queue by its recorded receive queue, which the hold device erased.

**Fix.** The label keeps that number, and the hub gives it back.

**Test.** `SentGuestTest.R801_*`, which fails without it. `tests/bugs/plane/held_frame_changes_its_send_queue.py` passed its one run; it has no mark, since the GoogleTest covers the fix. No real card was tried.
