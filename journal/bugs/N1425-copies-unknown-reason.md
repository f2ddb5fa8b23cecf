# N1425: a copy's block may be unknown with the wrong reason, or longer than the checker allows

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), in 2 of about 16,000 simulated seeds. The class is N1242's, and nobody else has checked it.

**How it showed.** In 9006000100 a firewall blocks one copy and the next is led round it. The first one's block is rightly unknown, but says `no_evidence` and not `identical_copies`.
In 9103000730 with small logs, a copy is `identical_copies` after a witness's gap and a tagger's pause. That was not traced.

**Fix.** None yet.

**Test.** `BlockedCopies.Open_N1425_GiveACopysBlockItsReason` plays the first seed's story, since a seed changes with every change of timing.
