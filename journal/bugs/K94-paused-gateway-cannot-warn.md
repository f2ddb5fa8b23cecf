# K94: A paused gateway cannot warn its readers, so an HTTP client must count the last status's age on by itself

Status: limit

**Found by.** A stated limit of the project.

**How it showed.** A plain reader of a stream hears nothing, and its last status says `behind: false`.

**Cause.** A paused process writes nothing, and the reader's connection leads to no other. A cut link looks the same. So no change
to the server can deliver the warning; only the reader's clock can.

**Fix.** None is possible in the gateway. Each status gives what a reader needs to count, now also when only some chains are
behind ([K86](K86-no-warning-after-a-pause.md)). The commands and the page count. A watchdog process that closes the sockets would
cover a paused process, but not a paused machine or a cut link.

**Second opinion.** A model that did not write this code holds that promise 6 is kept, and that this is no bug.

- "Stale data is never shown as current": a paused gateway shows nothing. A status claims an age at a stated moment, and that stays
  true. In five pauses of 4 s on the real programs, the first status after each said `behind`, within 4 ms of the resume.
- "The reader is told that it is behind": a status is a lease, which says beforehand when it runs out. In those pauses `observe` and
  `incidents` said `BEHIND` after 0.8 to 1.2 s.
- No design can send a line to a reader whose only peer is paused or cut off, so the expected failure below can never pass.

Against that, no clause of requirements.md says in so many words that a reader must count. A client that reads only `behind` is not warned.

**Judgement,** by a reviewer (a model) that wrote none of the code. It stays open, as a bug for which no fix is possible. Promise 6 says that "the reader is told that it is behind", and the promises hold "while any node is killed,
paused, cut off". No clause excepts a gateway, or asks a reader to count. The product's own readers keep the promise. A plain one is shown nothing false, but is not told.

**Test.** `Claims.Open_K94_APausedGatewaysReaderIsToldThatItIsBehind`.

**Cost.** None.
