# N223: an injection during a long stall is told in a block that left the chain seconds before

Status: fixed

**Found by.** A developer (a model), in seed 3003188 at commit `48fe1a4`.

**How it showed.** A witness was paused for 10 s. An injection below it, 5 s into the pause, made an untouched block from before the pause `tampered`, and was dated with it.

**Cause.** A block counted as leaving the chain until a packet sent at its round's end would have, and that one had waited in the witness.

**Fix.** It counts so for at most 1.5 s after its own last packet left.

**Test.** `LongStall.AnInjectionIsNotToldInABlockThatLeftLongBefore`.

**Cost.** None.
