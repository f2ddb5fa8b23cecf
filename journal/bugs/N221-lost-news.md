# N221: after a long partition, a tap keeps its chains behind or blind for up to 10 s more

Status: fixed

**Found by.** A developer (a model), in simulated seeds with no repeated packets and twice the faults. A reviewer (a model) had traced it in seed 494097.

**How it showed.** Readers were behind 15 s after the faults, or blocks read `tap_blind` 10 s after them. A tap had refused a chain's new owner, or kept
its old settings, for all that time.

**Cause.** Each replica that does not answer doubles a node's patience with the next, so that a crowd does not waste handshakes. A call that is lost
at the end of a partition is then waited out. Being asked for a chain that it does not know only made a tap check that its server's first node was in touch.
The simulator's taps did not even do that, unlike the real ones.

**Fix.** A tap that expects news repeats that call to the same replica, once a second. The simulator's taps are wired as the real ones are.

The first guess was a held call whose answer was lost, but that costs under 5 s. Repeating those too moved the taps' heartbeats to just before a verifier's complaint, which
delayed its chains' rescue and failed an `Ownership` test.

**Test.** `Uplink.TapsThatExpectNewsGetItSoonAfterALongPartition`.

**Cost.** One more call a second from a tap, while a verifier asks it for what it does not know.
