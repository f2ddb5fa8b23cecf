# N973: behind a slow function, an unlogged copy takes a logged one's drop

Status: fixed

**Found by.** A tester (a model), on the real programs. Its scripts were lost with its machine, so a developer (a model) played the case from its summary. The original was not rerun.

**How it showed.** One copy passed the tagger unlogged and the next was logged. Both were in a slow function at once, and a later link dropped the logged one. The drop was told as a stray, and the block read clean.

**Cause.** A hop may take either copy for the other. Logged copies form a group, which spoils all their blocks, but an unlogged one is in none.

**Fix.** If a stray that may have passed the tagger unlogged gets a finding, the blocks that were in the chain with it are of unknown contents: its connection's and the pool's.
That alone did not mend a firewall's slow queue, since the block had its verdict before the finding. So where a function has blocked such a stray, verdicts wait for 600 ms more of the logs.
Doubting other connections' blocks too, or for a function's own packets, failed `verify_tests`. A slower queue is [N975](N975-unlogged-twin-in-step.md).

**Test.** `StandIns.NorDoesOneThatIsStillInASlowQueueOfTheFirewall`.

**Cost.** Those blocks are unknown even if they hold no copy. Just after a tagger's trouble or a new key, verdicts may come 600 ms later.
