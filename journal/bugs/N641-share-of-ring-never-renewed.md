# N641: in a lasting flood at a kernel tap, other chains use up their share of the ring though little of theirs is waiting

Status: fixed

**Found by.** A developer (a model), reading the code for [N541](N541-flood-costs-a-bulky-chain.md).

**How it showed.** With a real kernel program and a reader that took one batch at a time, a chain that sent 4 large packets for every 512 of the flood lost 519 of its 800 records.

**Cause.** A slot's count of what it had put into the ring's second half began anew only when one of its own packets found the ring under half full. A flood refills the ring at once, so hardly
any packet but the flood's finds that. The others' counts only grew.

**Fix.** The program counts the crossings of the ring's middle, and every slot's count begins anew after one.

**Test.** `WatcherTest.ALastingFloodCostsABulkyChainNoRecords`.

**Cost.** A few instructions for each packet, and 8 bytes for each slot. The programs use no new helper or kind of instruction, and have been loaded on Linux 6.18 and 7.3, but not on 6.1.
