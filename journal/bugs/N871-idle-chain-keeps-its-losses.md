# N871: a chain that falls silent keeps its lost packets in memory for as long as it is idle

Status: fixed

**Found by.** A developer (a model), by reading, while working on [K59](K59-memory-past-its-limit.md). It was not shown on the real programs.

**How it showed.** A played chain lost 2,000 packets and fell silent. A minute later its verifier still held 1.2 MB. The manual says that they are kept for about 30 s. Each chain could keep up to 4 MiB, which `memory_mib` does not count.

**Cause.** Only a step forgets lost packets, and an idle chain takes none.

**Fix.** An idle chain that holds 64 KiB or more takes a step every 10 s, while its taps keep up. On 1,500 simulated seeds from 31,000,001 no count of verdicts or findings changed.

**Test.** `LightChains.ForgetTheirLostPacketsThoughTheyFallSilent`.

**Cost.** Those steps, which have no packets to work on.
