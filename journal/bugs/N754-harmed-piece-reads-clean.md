# N754: after a new key, a block whose bytes a link dropped or altered read clean

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A normalizer cut two segments anew, one from before a new key and one from after. The last link dropped or altered the piece that had bytes of both.
The second segment's block read clean or `intact`, in 8 of 8 chains. The finding was on a stray.

**Cause.** The fix of [N750](N750-new-key-lets-held-packet-leave-twice.md), which kept a witness's ties through new settings. No release had it.
A piece with earlier bytes was excused, and only the new packets that it finished were put in doubt. The second segment was unfinished, so its last piece alone vouched for it.

**Fix.** That fix is undone.

**Test.** `tests/bugs/verdicts/harmed_piece_after_new_key_reads_clean.py`.

**Cost.** N750 is open again.
