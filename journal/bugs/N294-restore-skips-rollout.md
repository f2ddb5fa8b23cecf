# N294: a restore switched a chain's path with no rollout, so honest packets read `inject`, or looped

Status: fixed

**Found by.** A tester (a model), on the real programs. Its figures are not our own runs.

**How it showed.** A slow function had been inserted after the backup, and the packets inside it read as a sure `inject`. After a
reordering, with one witness cut off, none of 900 packets arrived.

**Cause.** Group 0 did not know the path that the taps ran, so each switched as it heard.

**Fix.** A tap's sealed memory of a chain holds the settings that were in effect. It tells them before it takes any news. If they
are later than the backup's and differ, group 0 puts them back and makes the backup's an ordinary change.

Only marking the old path open would not end the loop. Holding the restored settings back until every tap has been heard would not
either, since a cut can come between two taps' switches.

A tap is not trusted, and could repeat its memory to bring back old settings. So that counts only until the operator's next change
to the chain, and only if it dates from before the restore. The second rule also ends a tap's power to force new keys with a
current tenure, which we found by reading.

A tap that is first heard after such a change still switches at once. [N343](N343-restore-of-a-readded-chain.md) and
[N355](N355-move-cancels-rollout.md) mended two other cases.

**Test.** `Paths.*` in `tests/control/recovery_test.cc`, and `Fixed_N294_restore_skips_rollout`, with and without `--reorder`.

**Cost.** An inline chain's settings are twice in a tap's news and cache. After a restore, the later settings hold for as long as
the rollout waits for a tap.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
