# N268: N155's fix accused an honest NAT over checksums that were unfinished on both its sides

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** A NAT blocked one packet of a container, and its other 59 read `modify`. So did packets that a function let by while it finished the others' checksums. `9bb1a7a` was right.

**Cause.** The counts of an inside address were compared with those of the public one, and a card was taken as proven across a function.

**Fix.** An address's counts are compared only with its own. Past a function, a checksum that stays unfinished is at worst `not_captured`.

**Test.** `tests/bugs/captures/nat_accused_of_unfinished_checksums.py`, in both forms.

**Cost.** A later link that puts a finished checksum back as it entered gets `not_captured`, and not `modify`.
