# G5: under plain overload, the lab reports wrong verdicts

Status: open

Nearly all were the checker's own, and those are gone: see [true-fates.md](../true-fates.md) and `RandomHistories.G5_RightVerdictsPass`. What is left is the verifier's. Where its taps' rings overflow,
it tells a modification or a reroute twice, calls a packet that passed the tagger unlogged an injection, and accuses untouched packets of a nameless `modify`.

It is fixed when this has no wrong verdict in ten runs on fresh seeds:

    chainwitness-lab bench cluster --attach kernel --rate 900000 --servers 3 --seconds 10 --seed N
