# V103: A counted chain with a mirror or a selector counts one deed as two

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 5 of 5 runs, and its control passed 2 of 2.

**Promise.** B7 (the product's own overload never reads as tampering), B22, V24; networks.md, Mirrors. journal/trying-counting.md suspected the switch's part, from reading.
**Cause.** `CoarseVerifier::add` drops `kElsewhere` and `kMisaddressed`, and `finding_of` and `tell` know nothing of routed ICMP, `switched` or a mirror's echo. `follow_saved` and `finding_of` take a reroute's other hop to be `hop - 2`, which is wrong past a selector.
So a drop before a mirror is counted on both links (87 for 48). With a selector, two deeds at the seam are (50 for 48), and a random run had 38 more packets than deeds there.
**Fix.** Put those marks in the tallies, and take hops from `decide::Hop::from`. What a count cannot tell apart should be a doubt.

**Test.** None in this repository fails for it yet.
