# K22: A packet that a link holds for over 3 s in a flood is told twice, as a drop and then as an injection

Status: fixed

**Found by.** The project's own documents.

**How it showed.** By reading; the test now shows it.

**Cause.** The logs fit a tap that lost it and a link that replayed it as well as a link that held it. Either way a link tampered, and both
readings are listed.

**Earlier attempts.** None. It may be no bug: the contract for findings asks for the likeliest reading and a list of the others, and here the tap has
said that it lost such a packet.

A second developer (a model), who did not write this code, agrees that it is no bug. Promise 4 lets a tap's lapse excuse a packet of its
time, so this one's loss was rightly excused. What is then proven is an extra packet, and promise 2 asks only for a kind. `drop` is listed too.

**Traced** by a reviewer (a model). Both had judged the wrong story. In the test the tap shed the packet, and the link delivered it as well. That is a replay, and `inject` is right.
A packet that is only held takes a shed one's excuse, so a `drop` is told in its block's range. Outside a flood that is all. In a flood the verifier forgets shed packets after 3.25 s,
so the held one is told a second time when it comes, as a stray `inject or drop`. That is a bug: one deed has two findings.

**Tried.** A trial build kept shed packets for 30 s more, and took one that turned up as told if a `drop` had shared its blame with that time. The hold was then told once, and the replay still read `inject`.
It was not landed. It keeps 16 bytes for each shed packet ten times as long, which is 480 MB at a million a second. And one `drop` would then cover any number of late replays of that flood's packets.
Keeping only the batches that share a finding's blame, under a cap, with one return for each drop, was not tried.

A developer (a model) tried counting such a `drop` among those whose digests were not kept (`ForgottenDrops`), which costs no memory. The hold was then told once. But a link that dropped one packet in a flood and
forged another 5 s later was told only of the drop, so it was not kept.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). The held packet is counted once, as a `drop`. Its arrival is shown as a sequel, since it may as well be a replay.

**Test.** `LongFlood.K22_APacketThatIsHeldPastTheLimitIsCountedOnce`.
