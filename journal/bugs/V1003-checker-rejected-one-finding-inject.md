# V1003: The checker rejected one finding: `inject 1 at tagger>firewall or modify`, in a DNS connection where nothing was done

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** It is not traced, and the verdicts were not kept.

It is also known as Q31.

**Test.** None in this repository fails for it yet.
