# N221: a tap whose news was lost in a partition keeps its chains behind or blind for 10 s more

Status: fixed

**Found by.** A developer (a model), in simulated seeds with no repeated packets and twice the faults. A reviewer (a model) had traced it in seed 494097.

**How it showed.** Readers were behind 15 s after the faults, or blocks read `tap_blind` 10 s after them. A tap had refused a chain's new owner, or kept
its old settings, for all that time.

**Cause.** A tap's call for news is held for 10 s. If the answer is lost, it waits that out. Being asked for a chain that it does not know only made it
check that its server's first node was in touch. The simulator's taps did not even do that, unlike the real ones.

**Fix.** A tap that expects news and has had none a second later asks again. The simulator's taps are wired as the real ones are.

**Test.** `Uplink.TapsThatExpectNewsAskAgainIfTheAnswerWasLost`.

**Cost.** At most two more calls a second from a tap, while a verifier asks it for what it does not know.
