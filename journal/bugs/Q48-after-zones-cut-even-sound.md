# Q48: After a zone's cut even sound machines were behind for 25 to 29 s, a cold start takes 10 s, and 2,496 packets with no tap on a lost or cut machine had no verdict when the fleet run ended (as in G5)

Status: open
Class: LATE

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. The title's figures are not from runs of our own.

**How it shows.** As the title says.

**Our runs,** with `bench crowd --servers 600 --chains 4000 --faults zone,cold_start` on 4 cores. Nothing was mended.

- After the zone's loss readers were current in 2.6 s, and its chains were claimed in 5.3 s, in one run. So the 25 s do not show at this size, with a cut that comes at once. The fleet's took 11 s to reach all machines.
- A cold start took 6.0 and 5.3 s, against a target of 5. The last ledger node was running 3.2 and 2.3 s after the first gateway. RocksDB replays up to 128 MB of log before a node listens, and the bench's own servers took about half of the CPU in those seconds.

No verdict was lost, and no chain moved needlessly.

**Plan,** which is untried. Repeat the zone's cut on a fleet, with a cut that comes at once, and wait at a run's end until every packet has its verdict. A smaller write buffer would shorten the replay, but flush each chain's head more often.

**Test.** None. It takes a fleet, and real time.
