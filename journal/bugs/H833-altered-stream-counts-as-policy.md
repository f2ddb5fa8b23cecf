# H833: If a function with nat and normalize alters every segment of a connection whose handshake was not seen, most count as its policy sends and none is a modify.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

witness-guide.md: "One changed payload byte is `modify`". A function with `nat,normalize` alters all 400 segments of a connection whose handshake is not in the captures. There are 23 inject and no modify. The blocks are `not_captured`, and 377 altered
packets count in `policy_sends`, most in strays that say `intact`. One live run of 800 gave 282 inject and 518 policy sends. Cause (likely): the altered packets use up the search budget, so `Interior::leave` returns them untied, and
verify/recover/untie.cc makes each `kForgotten` the function's own packet. Fix: never count an untied packet as policy, and name an altered segment by its unchanged sequence number and id before searching.

**Test.** `tests/finds/field/altered_stream_counts_as_policy.py`, which is expected to fail.
