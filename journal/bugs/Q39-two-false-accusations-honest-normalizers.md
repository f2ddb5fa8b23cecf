# Q39: Two false accusations of honest normalizers were closed without being shown gone: one of fragments at 11,000 packets/s (N4751), and one of shifted frames in merged captures (N3324)

Status: open
Class: WRONG

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Regenerate both with the same generators over more seeds, and keep what fails.

**Test.** None in this repository fails for it yet.
