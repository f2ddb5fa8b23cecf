# H833: In capture files, a function with nat and normalize that alters every segment and shifts its numbers is told only as a few injections.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

witness-guide.md: "One changed payload byte is `modify`". A function with `nat,normalize` alters all 400 segments of a connection whose handshake is not in the captures. There are 23 inject and no modify. The blocks are `not_captured`, and 377 altered
packets count in `policy_sends`, most in strays that say `intact`. One live run of 800 gave 282 inject and 518 policy sends. Cause (likely): the altered packets use up the search budget, so `Interior::leave` returns them untied, and
verify/recover/untie.cc makes each `kForgotten` the function's own packet. Fix: never count an untied packet as policy, and name an altered segment by its unchanged sequence number and id before searching.

**Cause, confirmed.** Two. Altered segments never leave, so they pile up, and a segment of an unknown connection was sought in all of them until the budget ran out. And the verifier counted each untied packet as the function's own.

**Fix.** A packet that an altered one was named after leaves that search, and a segment that has the very numbers and size of one inside is not sought elsewhere. An untied packet has a role of its own in the core, and counts as no policy.

**Cost.** After a function has been caught, an honest piece of a packet that was wrongly named may be told too.

**Test.** `Lookalikes.H833_*`, which fails without the fix. The script that first showed the bug passes, with and without `--control`. `Unchecked.H824_H833_*` checks the count; we did not run that one without the fix.

**Left.** It was found with most such segments counted as policy. A tester (a model) then also shifted sequence numbers and ids, and got 23 `inject` and no `modify`.
We have repeated that: 11 to 23 `inject` of 400, by the segments' size, and 60 with no shift. All the other packets are unknown, and none is clean.
We only read the cause. In files, each frame that has no tie puts 500 ms more of later packets inside the function, and is sought among them up to five times. That spends the budget.
A larger budget would only move the limit. To end the search at a nearly equal packet could accuse an honest piece. We built neither.
`tests/bugs/captures/altered_stream_untold.py --nat` is expected to fail.

**Weighed again,** and not built. An index of each packet's 16-byte blocks would make the search for a piece cheap, but takes about 60 entries a packet in a live witness too. Putting fewer packets inside would pass the script, and only move the limit to faster streams.

**Its class,** by a study (a model). `verify` exits 1 and names the guilty function, with `modify` under `or`. The other 25 verdicts are unknown.

**Its class was OTHER** until a review of 144d76e4 (by a model, from reading). In capture files, a function that alters all 400 segments and shifts their numbers is told as 11 to 23 injections.
Its plan, which is untried: Index the packets inside by 16-byte blocks when reading files, where memory allows it.
