# N2000: For up to 3 s after a restarted witness's excuse has ended, replays of what the link below passed in that excuse are doubted, but get no finding.

Status: not a bug
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** verdicts.md lets a tap that was down excuse extra packets "for 3 s more", and makes each a stray that "keeps the block of its time from being clean".
A witness in the kernel restarts. 3.8 s after its new log began, the link below sends 200 packets again, which it had passed 1.3 to 2.3 s earlier. All 200 leave the chain a second time.
There is no finding, no stray and no verdict of unknown contents, and the blocks of that time are clean. No function may drop, so it is not H102 or H114, and no cap is reached, as in N1830.
It showed in 3 runs of 3. With no restart, all 200 were told (1 run).

**Cause.** Only read. In a shadow, `Counter::take_none` recalls each packet that passes, in case its exit was an unlogged twin's. A link keeps those names for 3 s from their entry, or until 400 ms
after proven overtakers, of which a shadow has none. After the shadow, a copy has `was_recalled` and no class, so `Counter::leave` reaches its last branch, which only notes `last_recalled_`.
The number of exits then exceeds the logged entries, so it is at least an excused stranger. By the code, every gap with a shadow does this, at links and at functions without `may_drop`: also a chain's start, and a new permission.

**Partly fixed.** [No exit vanishes](../no-exit-vanishes.md): these replays now leave an `identical_copies` stray, and the block of their time is not clean (`Excuses.N1830_*`, and one run of the script).

**What is left.** They get no finding. Promise 4 lets copies be excused without a bound, so that may be no bug. But hindsight could prove more: once three packets of the shadow have passed their limit with no second exit, they did overtake all that was unlogged. That was not tried.

**Second check,** by a model that did not write that. The product keeps the promise. The same packets, at the same times, are those of a link that let 200 unlogged packets out within 3 s of a dead tap's return, and their logged twins within their own 3 s.
Promise 4 gives a dead tap just that time, with no bound, and excuses even a forgery in it. So the link gains nothing that it did not have. Each replay leaves a stray of unknown contents, which raises `coverage_lost`.
The window closes 400 ms after any three later packets, so it needs a link that falls silent within the excuse. Hindsight of the kind proposed was built for [U9](U9-exact-small-logs-no-honest.md), and accused falsely.
The tester's script demanded findings, and is gone.
