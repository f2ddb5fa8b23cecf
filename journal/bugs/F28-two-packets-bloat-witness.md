# F28: two packets made an inline witness cut one into segments of one byte

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** The witness grew by 1.1 GB, and told 100,000 false `inject`.

**Cause.** A merged frame was cut by the size of the newest noted segment with the same numbers, of any chain, with no check that the others had gone
in. A sound packet could pass for a merged one (F53).

**Fix.** Notes are kept for each chain. A frame is cut only if every piece has a note of its own, which it uses up. So no more packets come out than
went in, and one chain can neither steer nor evict another's notes.

**Test.** `Unmerger.MakesNoMorePacketsThanWentIn` and `Unmerger.AnotherChainsPacketsChangeNoCut`. The tester's script passes, also with jumbo frames.

**Cost.** An inline witness parses every packet once more on each side, and keeps up to 384 KiB of notes for each busy chain.
