# K86: After a pause of every node, a block had neither verdict nor warning for 2.8 s

Status: fixed

**Found by.** The project's fault runs.

**How it showed.** `untold_ms` of `faults --only everything_pause --rate 20000 --chains 80 --servers 4 --seconds 70` was 2,768 and
2,776 on 9bb1a7a, with seeds 77020 and 77403.

**Cause.** A reader counts the last status's age on while its gateway is silent. When some of a stream's chains were behind, the
status gave only the age of the worst, so there was nothing to count for the rest. A pause that followed closely on another met
such a status.

**Fix.** Such a status also gives `others_age_ms`. The lab's reader counts it, as the manual now tells readers to. Seed 77020 then
gave 1,961, in one run.

**Test.** `Claims.AStatusGivesAnAgeForTheChainsThatAreNotBehind`.

**Cost.** One more member in some statuses.
