# U7: A function that may hold very many packets can inject with only a doubt for 30 s, after a move or a new key.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A move with a trimmed checkpoint excuses injections for 6 s after a gap, and for up to 30 s more inside a function that may drop. The live check was given the 6 s too.

**How to see it.** no test that fails

**Partly fixed.** Names that are left out go into [filters](../no-exit-vanishes.md), so an ordinary move excuses only those (`Excuses.H903_U7_*`, `Excuses.H115_U7_*`).

**What is left.** A checkpoint's filters weaken above 87,000 names, and no filter can follow a new key. [The manual](../../src/decide/README.md#caps) has the figures. What they excuse is doubted, and never clean. It also makes 3 of 90,000 fresh `Histories` answer otherwise after a new key (17711831, 17713371 and 17720639, all with tiny caps). For the key, the overlap could last until the filters have expired, while new ones take both names. That was not tried.

**Test of what is open.** `Firewall.Open_U7_*`.

**Its class,** by a study (a model). The extra packet is doubted, for 33 s at most, and never clean. That is from reading.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). After a move or a new key (above about 30,000 packets/s), a firewall can inject for 30 s with only a doubt.
Its plan, which is untried: Keep a key's overlap until the filters have expired while new ones take both names, and let a checkpoint's filters grow with the rate.
