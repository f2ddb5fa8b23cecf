# U15: Three late or added copies count as overtaking, so what an honest queue then holds for 400 ms reads drop.

Status: not a bug
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Three late or added copies count as overtaking, so what an honest queue then holds for 400 ms reads `drop`. Seen live when starved, and in 88 generated histories. The generator and oracle now allow it.

**How to see it.** no test that fails

**Why it is hard.** When the third added copy has come out, the logs are those of three packets that overtook the queue. They differ only when the originals follow, up to 3 s later, and a drop must be told before then. The hop has tampered in either case, so the fault is in the count. Late copies of packets that are known to be lost no longer overtake. Nothing more was tried.

**Test of what is open.** `Firewall.Open_U15_*`.

**Why it may be no bug,** by a second developer (a model). A link that passes 1, 2 and 3, holds 4 for 2 s and then replays the three puts the very same bytes on the wire at the same times. There the `drop` is right by the stated limit, and promise 4 wants it "whatever the motive".
Nothing distinguishes a copy from its original, so these are one history.

**Review,** by a second model. It is no bug. The two histories have the same bytes at every point and time, and in one of them the hop broke [the stated limit](../../docs/reference/verdicts.md), for which promise 4 demands a `drop`. The hop is honest in neither: it added copies, or held them past their limit.
