# N475: a link that delays a keepalive more than other connections, by over its period, can be accused of dropping it

Status: fixed

**Found by.** A tester (a model), with `tests/bugs/verdicts/two_queues_accused.py --slow-stream`. It is older than the fix of N470.

**How it showed.** A keepalive of 20 a second took 200 ms on a link that passed other packets at once. With no fault, the link was told of drops.

**Cause.** Until the stream ends, the logs are those of a link with one queue that dropped the first four copies. The verifier waits 4 s for that end, and then tells.
It is [K17](K17-untouched-keepalive-accused.md)'s trouble, with other packets that mislead.

The same holds for an `inject` where a running stream becomes quicker than the others ([N703](N703-queue-fills-beside-keepalive.md)). A quick stream that meets a new key
can be accused of drops ([N704](N704-new-key-accuses-quick-keepalive.md)).

**Earlier attempts.** None was built. N474's rule has no mirror image, since a first copy that seems late may have been dropped. Waiting for the end would leave every drop in an endless stream untold.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). No stream is kept in step with other packets.

**Test.** `Keepalives.N475_*`.
