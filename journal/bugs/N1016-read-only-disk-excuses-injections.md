# N1016: a tap that cannot save keeps an old path open without limit

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain moved to another exit while its tagger's disk was read-only. Every tap followed, but 15 s later 10 injections on the last link read `late_or_injected`.

**Cause.** A tap leaves only once the others have saved the change, since one that restarts would send to it again. The old path is open for as long, even if the tap that leaves is an exit, which sends nothing into the chain.

**What was tried.** None; no code was tried. The verifier's view could leave out exits, but a leaving witness really does still forward. Mending the disk ends the excuse.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/operator/read_only_exit_delivers_forgeries.py --tagger`.
