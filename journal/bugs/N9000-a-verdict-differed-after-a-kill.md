# N9000: In one failover of 500,000 flows, one verdict differed from that of the undisturbed run.

Status: open
Class: WRONG

**Found by.** A developer (a model), with `bench failover --runs kill --seconds 16 --disturb-after 8 --seed 41` at be67e71f, on 32 cores from which the cloud took some time.

**How it showed.** The run with the kill had `changed` 1, and no skipped verdict or untrue chain. Seeds 42 and 43 had none, and nor had 144d76e4 with any of the three. Which verdict it was, and how it differed, was not kept. So the class is a guess.

**Cause.** Not traced. A first suspect is [settling an old block by itself](../giving-up-a-mac.md), after which an heir may end a block elsewhere than its first owner did, as in [N9200](N9200-heir-drops-doubt-past-early-block.md).

**Test.** None yet.
