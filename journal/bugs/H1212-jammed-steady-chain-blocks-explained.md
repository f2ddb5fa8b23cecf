# H1212: A jammed, steady chain's blocks are explained as too quiet, with the advice to do nothing.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Jam a lone chain of one steady UDP stream, 30 packets/s (`chainwitness-lab path --jam 10ms`), and open a block
- **Expected.** "Timing was disturbed"
- **Seen.** For 759 of 1,200 packets: "Too quiet to confirm", "What to do: Nothing", and that 25 a second is enough. One said "No packet followed".
- **Cause.** src/verify/spell_carry.cc decides by bits sent; web/words.js leaves out the jitter; web/plots.js takes no carriers for no packets

**The earlier test.** `tests/bugs/clients/jammed_stream_reads_too_quiet.py`, which is expected to fail. It reads the reason from the API, which gave it for 761 of 1,200 packets, and for 26 with no jam.

**What closed it.** A block with 13 packets or more after it reads `timing_noise` if the path's measured noise is over 0.75 ms, however few bits the tagger tried to send. We first asked for 39, but the verifier gives up on a hopeless MAC before it has seen so many. The real, steady stream then still failed: its tagger rests for whole rounds, so the noise is taken from the rounds before too. The plot no longer says that no packet followed.

**Test.** `Reasons.H1212_*`, which failed with that first try.
