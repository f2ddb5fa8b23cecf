# N7300: Once, when a starved verifier was killed while it only counted a chain, a drop and a change may have got no finding.

Status: open
Class: CLEAN

**Found by.** A developer (a model), in `bench failover --runs kill --spares 4 --seconds 16 --disturb-after 8`, on a machine at a load of 130. Its verdicts were 20 s late before the kill.

**How it showed.** The heaviest chain had 3 drops at `firewall>ids` and 2 were told. A change at `ids>dpi` was not told as a drop or a change. Other deeds added up, if a change may read "drop or modify". The time of the count read `tap_blind`, and the bench named no harmed block that was clean.

**Cause.** Not traced, and it may be none. The bench adds up no sequels and keeps no verdicts, and a count may take a deed at a seam for one that it has told.
In three other starved runs the first chain's drops and changes added up: [the account](../the-verifiers-targets.md#the-untrue-chain). Two of those were of ebd9b0e1, and this one had spill threads.

**Test.** None. The bench should first add up sequels, and print each deed's time beside a chain's counts.
