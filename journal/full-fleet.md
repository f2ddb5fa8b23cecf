# The whole fleet in one run

[The rehearsal](fleet-rehearsal.md) was an eighth of the fleet. Eight times its machines would be 3,600 cores, and 2,048 can be had.

**The questions, written before any machine was borrowed.**

1. Which mix of machines carries 6,000 servers and 25 million packets/s on 240 machines of 8 cores, and which `max_delay` bears their stolen time? Their cost and jitter differ from our own machine's, so eight of them must answer that.
2. Do 6,000 real servers, 40,000 chains and 25 million packets/s keep 99% timely coverage and 99.9% of verdicts within 2 s, with no wrong or lost verdict, through the loss of the busiest verifier, a ledger leader, ten machines and a zone?

[The rehearsal's entry](fleet-rehearsal.md) has the trial on eight machines. Equal machines covered 2 to 99%, so we made half of them busy and half quiet.

## The run

One run, with the programs of 75940148, on 256 machines of 8 cores, for about 445 core-hours.

    fleet init --count 256 --attach kernel --zones 3 --control-hosts 21 --ledgers 63 --gateways 30 --servers 50 --max-delay 20ms \
        --big-hosts 117 --big-servers 1 --big-share 440 --big-max-delay 3ms --chains 40000 --rate 25200000 --max-chain-rate 60000 \
        --tick 1ms --source-tick 1ms --spread 240 --spread-max-delay 20ms --seconds 230 --lead-in 20s --kill-verifier 50s --kill-leader 80s --down-for 15s --audit

A zone was cut off from second 126 to 146. At 201, ten machines were cut off for good, and not killed. They gave no summary. [The manual](../docs/performance.md#the-whole-fleet) has the figures.
From a cold start, all chains were added and current in under 100 s.

**Coverage follows the machine, and not the fleet's size.** These are medians, outside the zone that was cut off. Stolen time counts as busy.

| Machines | Busy | Count | Stolen | Timely coverage | Verdicts within 2 s | Longest behind |
|---|---|---|---|---|---|---|
| One server at 195,000 packets/s | Under 50% | 58 | 3% | 99.5% | 99.96% | 1.9 s |
| | 50 to 65% | 9 | 10% | 75% | 93% | 3.7 s |
| | 65 to 80% | 3 | 29% | 37% | 49% | 14 s |
| | Over 80% | 3 | 31% | 2% | 22% | 26 s |
| 50 quiet servers | 50 to 65% | 57 | 3% | 99.3% | 99.95% | 3.8 s |
| | 65 to 80% | 15 | 12% | 90% | 98% | 5.3 s |

That is not all of it: one machine of the first row covered 11%, and we did not trace why. Nine of the 147 machines had a chain over 10 s behind.
The time until all were current after a fault is set by the slowest machine, which may have been behind anyway, so this run cannot say what a fault alone costs.

The control plane had room: group 0's busiest replica took 0.35 cores, the busiest ledger node 0.60, and the busiest gateway 0.65.

**What made it easier than a real fleet.** 88% of packets were on 117 servers, in trains, and only 240 chains crossed machines. The other 5,900 servers had about 400 packets/s each.

**Ports that change.** `fleet init --port-changes` gives every chain a set, and puts rows and tap devices on the measured chains' own taps. So the checker is unchanged, and any blindness counts against coverage.
The guests are silent, which is easier than a real cloud: no race to a new port can be lost. To move a chain's traffic between ports would need another station, which is what `bench cloud` is.
One rehearsal had five hosts as namespaces on four busy cores, with 8,000 packets/s and 2 changes a second on each of four. It made 221 changes in 30 s, and none failed. It had no wrong verdict, and 95.2% timely coverage.
An earlier one had 99.1%, but the lab named the wrong server there, so no port came. All five hosts shared one kernel's lock ([N5304](bugs/N5304-taps-stall-at-a-port-change.md)), so neither says what ports cost.

**What preparing it found.** Adding all the chains at once stalls group 0 ([N1910](bugs/N1910-apply-stalls-group-0.md)), so the lab adds them a few servers at a time.
