# N3064: On the way back, identical packets that reach one tap by a routed link and by a plain one read as altered.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Untouched traffic must get no finding. No node failed. UDP went past a selective function by a routed link of 200 ms. The function had `may_send`, and meanwhile sent the same bytes by its plain link.
All 20 read `modify` (2 runs), and none if it sent other bytes (1 run). 518afbab does not have it (1 run). With two such functions, one routed, a restart of the exit gave a false `drop` or `modify` (3 runs of 3).

**Cause.** Only read. Since N2100's fix an exit has two envelopes, and `Counter::leave` takes the first that fits. The plain link's packet so takes its routed twin's entry, and the twin, whose TTL has fallen, fits none.

**Test.** `tests/finds/history/twins_on_routed_and_plain_links_accused.py`, which is expected to fail.

**Why N2100's fix stays.** The bug before it was a false `clean` that any link could cause. This one needs a function that sends the very bytes that go past it.
