# N4721: A bridge was accused of a flooded frame for another stage, and such a copy at the exit went untold.

Status: fixed
Class: WRONG

**Found by.** A tester (a model): the first by reading, and the second since the script of [K28](K28-flooding-bridge.md) failed. Neither was in a release.

**Cause.** A link's end left out every frame that was not for its own point. A sender's side left out only those for no point of the chain.
So a bridge's witness logged such a frame as it left, and not as it entered. And a link could copy a packet round the functions to an exit, with its address as it was.

**Rule.** What a witness left out as it entered, it leaves out again, unless it is for the next stage. An exit logs a frame for any point of the chain, as K28 says.

**Test.** `Addresses.N4721_*`, which was not run without the fix, and K28's script, which was.
