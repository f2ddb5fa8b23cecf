# N7351: On a busy machine, N6's script flooded for so long that it read its verdicts too soon.

Status: fixed
Class: TEST

**Found by.** A developer (a model), who ran the bugs' scripts at a load of about 80. Two runs told 2 of 20 drops, with no excuse, and took 32 and 68 s in place of 20.

**Cause.** The script floods a socket for half a second, and then until it has overflowed. It read `/proc/net/udp` before each further send, so a flood that needed more took 12 s or longer.
The chain's other traffic had ended by then, and the script read the verdicts 3 s after the paused exit went on.

**The product was right.** With the flood delayed on purpose, three runs of four told 2 drops at that moment, and gave the other 18 packets no verdict yet. All four had told 20 by the next read, 5 s later.

**Fix.** It looks once in 500 sends. Its limits and its assertion are as before.

**Test.** With the first half second taken out, the former script failed 2 runs of 4, and this one none. As it stands, it passed 20 runs of 20 under that load.
