# N1600: past the core's cap, strays count packets that blocks count too

Status: fixed
Class: WRONG

**Found by.** A developer (a model), with `ALLOW=1 CARRIER=1 CLIENTS=tcp_5g lab/netns/speed.sh`.

**How it showed.** A verifier that could not keep up gave 2.4 million packets as `no_evidence`, where about 0.9 million were sent.

**Cause.** With 400,000 packets inside hops, the core takes no more entries, and excuses their exits as extra. Each such exit was counted in a stray, at every hop but the first, although its packet is in a block.
A simulated link that holds 440,000 packets gave 631,237 for 460,000. The live run could not be repeated, since three cores carry too little, so that this was its only cause is inferred.

**Fix.** Those exits still make a stray of unknown contents, and add nothing to its count. With the cap lowered to 3,000, the same script then had no packet in any stray.

**Test.** `AFullCore.N1600_CountsEachPacketOnce`.
