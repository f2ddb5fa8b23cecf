# N7300: `bench failover` added up no sequels, so a counted chain seemed to have lost a drop and a change

Status: fixed
Class: TEST

**Found by.** A developer (a model), in `bench failover --runs kill --spares 4 --seconds 16 --disturb-after 8`, on a machine at a load of 130. Its verdicts were 20 s late before the kill.

**How it showed.** The heaviest chain had 3 drops at `firewall>ids` and 2 were told. A change at `ids>dpi` was not told as a drop or a change. Other deeds added up, if a change may read "drop or modify". The time of the count read `tap_blind`, and the bench named no harmed block that was clean.
See also [the other starved runs](../the-verifiers-targets.md#the-untrue-chain). It was first filed as CLEAN.

**Cause,** as another developer (a model) found it. The bench expected each deed's true kind, and left out sequels. A count knows only missing and extra packets.
Where a count begins, it tells a drop as a sequel if that link or the next has lately been told of an extra packet ([N6650](N6650-count-tells-a-change-twice.md)). In that run `firewall>ids` was told of an injection, and `dpi>exit` of two.

**Fix.** The bench holds a counted chain to what a count promises (`lab/failover/halves.h`). Each packet that is missing or extra on a link is told there, if only as a sequel, and none twice as a deed. A run with a counted chain still fails.

| Trial | Result |
|---|---|
| Simulated, 1,200 seeds with 35,799 deeds, one or two counts, and a kill after each | All add up. In 557 a count got as far as a report. In 28 a link shows this symptom: fewer drops told than done, and no more changes. |
| The same with 44,512 deeds, which may be close together | 2 seeds lost an extra packet ([N7650](N7650-extra-packet-lost-with-a-counted-drop.md)). All add up since that fix. None lost a drop. |
| The same bench, starved on 8 shared cores, with that fix: a reference and two kills | 87, 104 and 8 chains were counted, and none was untrue. Each run had 74 deeds on all its chains, and a median delay of 21 to 29 s. |

**A wrong guess.** The first rule was that deeds and sequels add up exactly. 56 of 480 seeds had one or two too many, and none too few. In those that we read, a core told a whole `modify` or `reroute`, and a count told one half of it as a sequel. The rule now allows that alone.

**Not proven.** The first run's verdicts were not kept, so its two deeds are explained and not traced. Its build also lacked the last fixes to these seams.
The check goes by each link's totals, so a repeated half could hide a lost one on the same link.

**Test.** `WholeAccount.*` and `Untruths.N7300_*`.
