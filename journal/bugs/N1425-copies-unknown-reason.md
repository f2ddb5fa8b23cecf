# N1425: a copy's block may be unknown with the wrong reason, or longer than the checker allows

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), in 2 of about 16,000 simulated seeds. The class is N1242's, and nobody else has checked it.

**How it showed.** In 9006000100 a firewall blocks one copy and the next is led round it. The first one's block is rightly unknown, but says `no_evidence` and not `identical_copies`.
In 9103000730 with small logs, a copy is `identical_copies` after a witness's gap and a tagger's pause. That was not traced.

**Fix.** The blocked copy was marked as harmed, and so waited for a finding that went to the other copy. A blocked packet whose bytes turn up below, while a link above owes the same bytes, is now among copies.
The second seed no longer plays its story. Seed 47297 of [N1802](N1802-needless-doubt-in-a-sweep.md) has the same faults and symptom, and was the checker's error.

**Test.** `BlockedCopies.N1425_GiveACopysBlockItsReason`.
