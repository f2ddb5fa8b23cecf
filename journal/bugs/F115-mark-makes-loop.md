# F115: an earlier program that set the mark made the tagger loop, and lose packets

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** A third of the packets were lost, in the tester's run.

**Cause.** A returning frame was known by its mark, and its ticket by `tc_index`. Any earlier filter may write both.

**Fix.** It is known by two things that no filter can write: its address, which the hold device's filter notes, and its socket, which is the hold device's own.
The address alone would mistake a new frame in the memory of one that was dropped on the way. The socket alone would not name the ticket. Earlier filters now
also see the frame's own mark.

**Test.** `GatesTest.AnEarlierFilterMayOverwriteAllThatItCan` fails on `9bb1a7a`. The tester's script now delivers 4,000 of 4,000.

**Cost.** One helper call for each frame, and a map entry for a held one.
