# N1830: a replay can go unshown on a link that is over its cap of recalled packets

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in one of 3,000 fresh seeds: 469116635002701. It also fails without the changes of [N1801](N1801-untold-deeds-in-a-sweep.md) to the core.

**How it showed.** 4.1 s after a power cut, a replay on the last link had no finding and no stray. Another extra packet there, 44 ms later, was `late_or_injected`. No harmed block was vouched for.

**Cause.** The link had shed recalled names, so it recalled each packet that passed. The replay took its original's recalled place, which `Counter::leave` only noted.

**Fix.** [No exit vanishes](../no-exit-vanishes.md): such an exit is an `identical_copies` stray. And a link that has shed names recalls only packets that are in its filter.

**Test.** `Excuses.N1830_*`. The seed passes too, but any change of checkpoints moves its faults.
