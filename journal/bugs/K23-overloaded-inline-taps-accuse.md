# K23: False findings under overload were closed untraced, after both the verifier and the checker were replaced.

Status: open
Class: TEST

**Found by.** The project's own documents admitted it.

**How it showed.** `bench cluster --seconds 10 --attach inline --placement together --trains-from 0 --rate 1600000 --servers 3 --seed 7330`, on 32 cores.

**Cause.** Not traced. A mend for the second part has a test.

**Tried again** by a reviewer (a model), with that command on `beb3ba9`. There was no violation, but that shows nothing: on three cores the lab offered only 46,592 packets/s, and no
tap lost a packet. So the taps alone were overloaded: `lab/overload.py pause 's1-(tagger|firewall|ids|dpi|exit)' --attach inline --rate 100000 --servers 1 --tamper 0.001`, on `b89934c`.
They lost 111,850 packets, and of 1,039 deeds 1,002 were told rightly and 37 excused, with no violation. That is one run, and an overload of another shape.

**Tried a third time** by a developer (a model). Four busy cores do overload the taps: `bench cluster --attach inline --placement together --trains-from 0 --rate 300000 --chains 48 --servers 1 --seconds 8 --tamper 0.0002 --seed 4
--data-dir DIR`. Of nine such runs, at 180,000 to 300,000 packets/s and several seeds, three had a `false_tampered` or `wrong_finding`. One run's three were traced in `deeds.log`, and are the checker's. Each was a stray
for a packet that the lab had injected and never saw delivered, with a true `inject` and a `drop` on the next link, where the lab lost 561 packets at that time. The checker called that "nothing was done to it".
Whether the first report was such a stray is not known, and the other two runs' alarms were not traced.

Two guesses were wrong. Loopback dropped nothing. And where a lapse's count runs out, the verifier already gives the finding a range and no connection. The runs also found [N490](N490-ledger-refuses-a-range.md).

One more run, before N490's fix, at 150,000 packets/s with the default tampering and `UDP_GRO` switched off by a preloaded library, counted one `false_clean`. It kept no record, and two repeats did not show it.

**Tried a fourth time** by a developer (a model), with that set-up, 48 chains and `--data-dir`, on three cores of a busy machine. There were 29 runs before N490's fix and 17 after it, each with its own seed.
The lab lost more packets than the taps did. Three runs counted a violation:

| Seed | The checker said | The record shows |
|---|---|---|
| 203 | `false_clean`: no verdict shows an injection | The ledgers, started again on that folder, hold a `tampered` stray that states it, with the right link, connection and time. It has `drop` and `modify` as other readings. So no verdict is wrong. Why the checker did not pair the two was not found. |
| 25 | One `false_tampered` | A stray with a true `inject`, and a `drop` of that packet, which was never delivered. It is the checker's gap described above. |
| 213 | Ten `false_tampered` | The four that were printed are each a `drop` on `firewall>ids`, with a range and no connection. The lab lost thousands of that chain's packets in those seconds. They were not traced to single packets. |

The first `false_clean` may have been of the same kind as seed 203's, but that cannot be known.

**Traced** by another reviewer (a model). The `false_clean` was the checker's. Any finding that listed a `drop` on the first link was spent on a packet that the lab had lost there, of any connection, so none was
left for the injection. That also let such a loss excuse a false `drop` in another connection. A test with seed 203's finding gives the same message.

**Fix,** of the checker. A loss on the first link explains a drop only in its own connection, and no loss takes a finding that only lists a drop until the deeds have had theirs. The lab also follows its own injections,
so one that it lost explains one drop, at the hop where it was lost (seed 25). Of eight more runs, in which the lab lost 5,000 to 440,000 packets, one had a `false_clean` of the same kind, where a packet lost further on
had taken the finding. That is mended too. Of three runs after that, at 250,000 packets/s, one (seed 10) had a `false_tampered` and a `wrong_finding`, each a `drop` at the DPI. It kept no record.
Those, seed 213's drops and the first report were never traced. [The checker](../true-fates.md) and [the verifier](../deciding-by-counts.md) have since been replaced. With those, four runs on four cores (seeds 4, 10, 203 and 213) had no violation. The taps lost 100,000 to 248,000 packets in each, and the lab 452,000 to 840,000.
Nor had the first report's command, on 12 busy cores, where the lab offered only 106,000 packets/s and the taps lost 120,000. It was not run on 32.

**Test.** `OverloadedLabTest` and `Stations.TellWhereTheyLostTheirOwnInjectionButNotWhereATapDid`. None can be expected to fail, since no fault of the product's is known.

**Cost.** None.

**Reopened.** This entry was "overloaded inline taps once gave a false `tampered`, and told real losses in a later block", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: False findings under overload were closed untraced, after both the verifier and the checker were replaced. K19 and K20 were closed on one run of each command.
