# N642: a flood at a kernel tap that is paused, or a burst that just fits its ring, can cost another tenant's bulky chain records

Status: open
Class: CLEAN

**Found by.** A developer (a model), as what is left of [N541](N541-flood-costs-a-bulky-chain.md).

**How it showed.** While nothing was read, a flood took three quarters of the ring, and another chain lost records that had fitted without it. The burst is reasoned from the code: it is never refused, so it is
never shed, and a witness with permissions may need seconds for it. Those blocks read `tap_overflow`, and never clean.

**Cause.** All chains share one ring, and only the process can free its room.

**Fix.** None. A lone chain is promised three quarters of the ring in a pause, and a program cannot take a record back. A ring for each tenant would mend it, but a witness orders all its records by one ring.
Shedding a burst that has lost nothing was rejected, since a flood of large packets could then have an innocent chain of small ones shed.

**Why no rule for sharing can mend it,** by another developer (a model). A second model finds it sound for one flood. The entry stays open for what it does not cover.

Let a tap have M bytes for records, serve T tenants, and keep c bytes of a chain that is alone while its reader is stopped. Let each tenant send just c, of bytes that cannot be compressed.
Each would have fitted without the others. If no tenant may cost another such a record, all are kept, so T × c ≤ M. That holds whatever the tap does, even if it could take records back or had a ring for each tenant.
A reader that is only slower than the senders gives the same, with c for what it falls behind.

So the only cure is to give a lone chain no more than M / T, or to have M grow with T.

| | A lone chain, of 32 MiB | Beside one flood |
|---|---|---|
| Today | 24 MiB | 4 MiB |
| Equal parts, for 7 tenants | 4.6 MiB | 4.6 MiB |
| For 255 | 0.13 MiB | 0.13 MiB |

Equal parts would end the symptom by making every chain lose those records always. To keep 24 MiB for each of 7 tenants would take 500 MB at a server's three taps, against a target of 128.
**What the proof does not cover:** each further flooding tenant halves what is left, so beside several floods equal parts would keep more. And a program could keep digests in place of bytes, which only raises c.

**Test.** `WatcherTest.Open_N642_AFloodCostsABulkyChainNoRecords`, which was N541's.

**Cost.** None.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). While a tap is paused or busy, one tenant's flood costs another tenant's bulky chain its records, so drops there are only excused (promise 9).
Its plan, which is untried: Keep a reserve of the ring for each active tenant, and write only digests once a chain has used its share.
