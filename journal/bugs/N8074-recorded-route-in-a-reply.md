# N8074: The replies to `ping -R` across a routed link are critical.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** On a chain with a way back, five of five replies gave a `drop` and a critical `inject`. 0.7.0 is critical too.

**Cause.** It is [V907](V907-recorded-route-on-a-link.md), for the replies. That bug's fix had missed them, since a tap marked a reply as an answer first.

**Tried.** Nothing beyond V907's fix, which is undone. A new one must let a reply be either a changed packet or the router's own answer.

**Test.** `Marks.Open_V907_N8074_*`, in simulated time, is expected to fail. `tests/bugs/field/ping_of_a_links_router_is_critical.py --record` shows it on the real programs.
