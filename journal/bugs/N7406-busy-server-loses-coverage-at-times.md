# N7406: A busy server whose packets come in trains covers under 99% in some runs.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), with `bench cluster --attach kernel --seconds 10 --rate 300000 --servers 1` on 32 idle cores.

**How it showed.** Six runs at c134ef7f and 2c4c9f82 covered 99.4, 45, 99.8, 99.6, 36 and 89%. In turns with the last three, ee3e5331 covered 99.7 to 99.9%. No verdict was wrong.

**Cause.** The carrier planned its spells for its own few packets, though they held all of the server's. So a dear MAC closed the gate half of the time, and the bursts made the next one dearer.
The reader expected whole spells where most were cut, each new carrier began with holds too short to read, and the taps' data threads took the path's cores. [The entry](../a-busy-servers-spells.md) has the trials. No commit was bisected.

**Fix.** Such a carrier closes the gate for at most 30% of the time, and begins with long holds. The reader learns that spells are cut. A data thread asks to run at once only if it forwards.

**Result.** Six runs in a row covered 99.3 to 100%, and held 5 to 14% of the packets, where 14 to 28% were held before. Of six later runs one had 98.96%, for doubts at the taps' start, and one had 14.5% on cores that starved the lab.
These had ten reserved cores of a busy machine.

**Why it is still open.** The target is 99% in six runs of six. On 32 idle cores 69ffc928 had 98.4, 100, 99.9, 99.95, 99.3 and 100%. The reasons of the first were not kept.

**Cost.** A bet on cut spells takes up to twice the work. Above 200,000 packets/s in shared trains, a new carrier no longer tries short holds first.

**Test.** `SenderTest.N7406_*` and `Reader.N7406_*`. The second read 55% of the bits with the old reader, and 61% now. The data threads' change has none, since it only moves time.
