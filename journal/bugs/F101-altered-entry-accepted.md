# F101: an `--entry` with a changed frame is accepted

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** With the same changed frame in entry and exit, `verify` exited 0.

**Cause.** The manifest held only 24 bits of each run's last packet. The changed block's MAC failed, but the entry was
trusted, so the block was `intact`.

**Fix.** The manifest's first record ends with the frame count and one keyed 64-bit sum of the whole capture's digests
and health. `verify` checks it before any verdict.

Rejected: checking the entry against the MACs in its own timing, since an entry's clock may be coarse and the last
blocks have no MAC; and a sum for each run, which would let a block be checked with no timing at all. The one sum can
only refuse a file, and no verdict rests on it.

**Test.** `BadInput.EntryHasOneChangedFrame`.

**Cost.** A format change that older programs ignore, so the version stays 4. With the key, the manifest now shows
whether a whole capture is the tagged one. `tag` and `verify` each read that capture once more. Stored manifests have no
sum, and their entries are checked only as before.
