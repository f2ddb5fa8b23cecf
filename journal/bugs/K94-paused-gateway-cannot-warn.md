# K94: A paused gateway cannot warn its readers, so an HTTP client must count the last status's age on by itself

Status: open

**Found by.** A stated limit of the project.

**How it showed.** A plain reader of a stream hears nothing, and its last status says `behind: false`.

**Cause.** A paused process writes nothing, and the reader's connection leads to no other. A cut link looks the same. So no change
to the server can deliver the warning; only the reader's clock can.

**Fix.** None is possible in the gateway. Each status gives what a reader needs to count, now also when only some chains are
behind ([K86](K86-no-warning-after-a-pause.md)). The commands and the page count. A watchdog process that closes the sockets would
cover a paused process, but not a paused machine or a cut link.

**Test.** `Claims.Open_K94_APausedGatewaysReaderIsToldThatItIsBehind`.

**Cost.** None.
