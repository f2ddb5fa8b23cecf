# F44: The incident cursor shows the whole group's count, and names may hold U+009B

Status: open

**Found by.** A tester (a model), who saw each of four faults once.

**How it showed.** A bundle that was copied into a folder of mode 0755 left the store readable by all. A server could not be
expelled before its first start. Those two are mended. The incident cursor and U+009B are left.

**Cause.** A bundle's subfolders were made with the default mode. An expulsion looked for the server among the registered nodes.

**Fix.** Everything in a bundle is for its owner alone, and a ledger node closes its own folder at each start. `server expel
--unseen` expels a server that has never run a node. Without the flag it is still refused, so that a misspelt name does not pass
for an expulsion.

**Test.** `SetupTest.NothingInABundleIsOpenToOthers` and `Expulsions.AServerThatNeverRanIsExpelledOnlyOnRequest`.

**Cost.** One new flag.
