# K55: with 6,000 servers on 1,000 machines the cluster fell behind

Status: open
Class: LATE

**Found by.** The project's own benchmarks.

**How it showed.** It was 57 s behind, and 99,910 packets had no verdict (the figures of `../shared/known-bugs.md`, not our runs).

**Cause.** A limit of capacity. [performance.md](../../docs/performance.md) has the runs.

**Fix.** In part. In [the full run](../full-fleet.md) the control plane had room, but servers that were short of CPU fell behind. They [still do](../fleet-with-faults.md).

Quiet servers now take [a third less CPU](../one-sweep-a-beat.md), and a failed MAC no longer brings more polls. Busy ones [hold a third as many packets](../a-busy-servers-spells.md). It stays open until a run at full size shows what that gains.

**Test.** `*.K55_*` hold those steps. None can show the whole in CI. It took 1,000 machines that were short of CPU. The simulator counts no CPU, and a real cluster that is starved on purpose would only test CI's speed.

**Cost.** The slowest verdicts take about 0.1 s longer.
