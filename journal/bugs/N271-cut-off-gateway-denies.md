# N271: A cut-off gateway answered 404, 401 or a current empty list, and readers gave up

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Five seconds after its cut, a gateway denied a chain and a token that were new since. `observe --follow` exited
2, though it knew a healthy gateway.

**Cause.** A directory up to 30 s old was trusted for what it lacked as well as for what it held. The list of chains ignored its
age.

**Fix.** Only a directory that is not behind may say that something does not exist. Otherwise an unknown token, tenant, chain or
cursor's chain is a 503, as is an empty list of chains or a feed of none. The list of chains is no fresher than the directory.

For the first 2 s of a cut the gateway can still deny what was added in that time. Holding each denial until the next sync would
end that, but would let anyone without a token keep requests waiting. It was not built.

**Test.** `Lagging.DeniesNothingThatMayBeNew`.

**Cost.** While group 0 is away, a wrong name or token gets a 503, and a follower goes on trying until it is back.
