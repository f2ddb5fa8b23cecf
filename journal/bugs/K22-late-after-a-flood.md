# K22: A packet that was taken for shed, and turns up over 3 s late, is told as an injection first and a drop second

Status: open

**Found by.** The project's own documents.

**How it showed.** By reading; the test now shows it.

**Cause.** The logs fit a tap that lost it and a link that replayed it as well as a link that held it. Either way a link tampered, and both
readings are listed.

**Fix.** None. It may be no bug: the contract for findings asks for the likeliest reading and a list of the others, and here the tap has
said that it lost such a packet.

A second developer (a model), who did not write this code, agrees that it is no bug. Promise 4 lets a tap's lapse excuse a packet of its
time, so this one's loss was rightly excused. What is then proven is an extra packet, and promise 2 asks only for a kind. `drop` is listed too.

**Test.** `LongOverload.Open_K22_APacketThatIsHeldPastTheLimitIsLikeliestADrop`.

**Cost.** None yet.
