# N4300: In a few simulated seeds in 100,000, a deed beside a tap's overflow is only doubted, where the audit wants a finding.

Status: open
Class: CLEAN

**Found by.** The sweeps of [U13](U13-27-100-000-fresh-simulated.md). A developer (a model) read the verdicts of the three seeds that still show it, and did not trace the core.

| Seed | The deed | What is told |
|---|---|---|
| 81100000812 | An injection on the last link, 4 s after a power cut | A stray of 1 packet at that very millisecond, `tap_overflow` at the last witness |
| 74200001486 | The same, as pauses of two taps end | It lies in a stray of 190 packets with that reason. |
| 82200022943 | A drop and a replay in one connection, beside an overflow | One `inject` with the drop under `or`, and a sequel. The block is `tap_overflow`. |

Nothing harmed is vouched for, and no honest hop is accused. Either the overflow's count lasts longer than it need, or the audit allows it less than the manual does.

**Test.** `Simulations.Open_N4300_*`, which is expected to fail.

**[A later sweep](../a-hundred-thousand-seeds.md)** had none beside an overflow in 91,000 seeds. In 7200000002468, on ebd9b0e1, an injection that waited in a paused witness has no finding, and its time reads `no_evidence` after three moves. It was not traced.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). In a few simulated seeds in 100,000, a deed beside an overflow or after moves gets no finding.
Its plan, which is untried: Trace the three seeds, beginning with whether an overflow's count outlives its shadow, and turn each into a played story.
