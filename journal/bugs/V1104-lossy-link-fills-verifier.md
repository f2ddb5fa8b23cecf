# V1104: heavy loss fills a core with checkpoints

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the programs of 144d76e4. The first row below is its figure.

**How it showed.** At 15,000 lost packets/s the chain was about 6 s behind after 30 s.

**Cause.** Each checkpoint copied up to 100,000 missing packets with their index, and then erased all but 800, one by one. Most of the rest was that index, which only an extra packet ever looks in.

**Fix.** A checkpoint copies only the halves that it keeps. The index is made when the first extra packet asks, and dropped 36 s after the last. The tester's trial kept it until no half was left, which on a lossy link is never.

| 30,000 packets/s, half lost | Cores | MiB | The list's age |
|---|---|---|---|
| Before | 0.9, and behind | 272 to 284 | 5.3 to 6.5 s |
| Copying only what is kept | 0.51 | 148 | 0.9 s |
| And no index | 0.18 | 130 | 0.7 s |

**Cost.** The first extra packet on such a chain pays for the whole index at once. While extra packets keep coming, it costs as in the second row.

**Test.** `Firewall.V1104_*` holds the index. The copying shows only as time, in `tests/bugs/limits/lossy_link_fills_verifier.py`.
