# N5302: While a tap's points change, a frame may be logged for another port or another tenant's chain.

Status: fixed
Class: WRONG

**Found by.** `bench cloud`, in one of its runs of five minutes. It told a `drop` of a packet that had reached its guest, as another guest's port came or went.

**Cause.** Each change of a side wrote all its entries in the program's map again. Linux replaces an entry with a new one, and gives the old one's memory to the next write at once, while a program on another CPU may still be reading it.
That frame was logged with the next entry's point or chain. At an exit it then seemed misaddressed, and so dropped. With two chains it was a `drop` in one and an `inject` in the other, which showed a stranger's connection.
The bench's one case was not traced to its record. The test shows the race with two chains.

**Rule.** An entry is written only if it changes. After one is replaced or deleted, the next write waits for the programs that are running. At first it did not if that interface had gone or 0.1 s had passed ([Q25](Q25-freed-entry-and-stalled-cpu.md)).

**Test.** `WatcherTest.N5302_*`, seen to fail without the fix.
