# N971: on a slow first link, an unlogged copy hides the drop of the next

Status: fixed

**Found by.** A tester (a model), on the real programs. Its scripts were lost with its machine, so a developer (a model) played the case from its summary. The original was not rerun.

**How it showed.** As [N540](N540-unlogged-copy-hides-a-drop.md), with a first link of 800 ms. The dropped copy's block read clean.

**Cause.** Arrivals were timed against their sending for only 400 ms and a run after the tagger's trouble, though a link may take 3 s.

**Fix.** That time grows by the link's usual delay ([N970](N970-unlogged-twin-arrives-later.md)), and is 3.25 s until three packets have shown the delay.
Always timing 3.25 s failed a test that an honest new chain is asked no questions, so a chain's first log takes its link for quick until it shows otherwise.

**Test.** `StandIns.NorDoesOneThatWasLongOnTheFirstLink`.

**Cost.** On a slow or quiet chain, up to 3.25 s are read in full from two taps after the tagger's trouble or a new key, where 650 ms were.
