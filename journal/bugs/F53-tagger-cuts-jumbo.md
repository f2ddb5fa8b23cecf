# F53: an inline tagger cut up about one sound jumbo packet in 65,535

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** Packets of 9,000 bytes left the tagger as packets of 1,280.

**Cause.** A checksum that equals the pseudo-header's sum was taken for one that an offload had left unfinished. A right checksum has that value once
in 65,535 times.

**Fix.** A frame whose checksum is right stays whole, unless a witness saw exactly its parts go in and never the whole.

**Test.** `Unmerger.LeavesASoundFrameWhoseChecksumOnlyLooksUnfinished`. The tester's script passes.

**Cost.** One merged frame in 65,535 looks sound, and passes a tagger uncut. A socket is not told which it is.
