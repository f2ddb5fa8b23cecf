# N5403: A tagger that restarts while no verifier runs loses packets again to a queue that its chain had learned of.

Status: fixed
Class: HARM

**Found by.** The developer (a model) of [N2323](N2323-release-overflows-short-shaper.md)'s rule, who offered it as a limit. A reviewer (a model) found that it had no proof.

**How it showed.** Behind a policer with a bucket of 1, 986 of 50,000 simulated packets were lost in 10 s, and an honest link answers for them.

**Rule.** A tagger that may have had the chain before holds nothing until a verifier has read its log. That verifier gives it the limit. To keep the limit on the tagger's disk would not do for an empty one.

**Cost.** What such a tagger passes before a verifier runs reads `timing_noise`, on every path. Tampering is still told. An ordinary restart costs nothing, since the first pull comes before the first round ends.

**Test.** `LearnedLimit.N5403_*`, which failed without the rule, and `Overflows.N5403_*`.
