# N340: frames that a tc filter on the sender's host has put in class `:c302` pass a kernel tagger unlogged, and read `inject`

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** All 200 packets of a container with `flowid 1:c302` were accused. `9bb1a7a` did not have it.

**Cause.** N245's fix marks a held frame on its way back with that `tc_index`, so that another tagger at the same hook lets it by. A classifier sets the same field, and it survives a veth.

**Fix.** The frame bears a *pass* in its `cb` instead: 16 fixed bytes and its hook. No socket option, classifier or action writes there, and no packet's bytes fill it. An eBPF program at a tc hook can,
but loading one takes privilege over the whole host. We first thought of the mark or the priority, which Linux clears at a veth. A macvlan keeps both on its way to the card, so a container could set those too.

**Test.** `tests/bugs/kernel/tc_class_hides_from_tagger.py` and `GatesTest.NoMarksOfASendersLetAFramePassUnlogged` failed before. N245's test now runs beside a packet socket, which uses `cb` too.

**Cost.** While two taggers share a hook, an earlier eBPF program that overwrites `cb` brings N245 back, as one that overwrote `tc_index` did. One tagger does not need the pass. It was not run on Linux 6.1.
