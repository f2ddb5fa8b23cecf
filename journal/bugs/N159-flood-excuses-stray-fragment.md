# N159: while a flood fills its witness, a function with `normalize` can have a forged piece read `tap_overflow` and not `tampered`, if the piece may be of the flood

Status: limit

**Found by.** A developer (a model), while fixing [N157](N157-flood-excuses-forgery.md).

**How it showed.** The function cuts a packet, alters the second fragment, and sends that first. A flood between the same hosts, or with `nat` any
flood of that protocol, excuses it. The block is not clean, and raises an incident. So it is for a TCP segment among blocked ones of its own
connection, and with `nat` for a segment of a connection that has never left the function.

**Cause.** The witness has given up the flood's bytes. A piece's headers alone then fit an honest cut of one of those packets.

**Fix.** None. No witness with bounded memory can check one piece against bytes that it no longer has. `normalize` lets the function choose the piece's id, so the same bytes are an honest cut
of a flood packet that the witness gave up, had that packet held them.

A later check was designed, and not built: keep a hash of the excused piece, and compare it when a first fragment with its id is tied. But a function escapes that by the id of a flood's fragment. And an honest one is
accused whenever a flood's first fragment was blocked or missed and its id comes round again, which takes seconds with 16 bits. A hash that adds up over pieces could check a whole packet once its last piece has left.
The verifier would then have to wait for that.

Checked by a reviewer (a model) that did not write it. The manual lists it under [what cannot be checked](../../docs/reference/permissions.md#what-cannot-be-checked).

**Test.** `Floods.Open_N159_OneExcusesNoAlteredFragmentThatLeavesBeforeTheFirst`.

**Cost.** None yet.
