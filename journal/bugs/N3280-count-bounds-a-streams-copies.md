# N3280: A short gap's count bounds the extra copies that a stream still held from an earlier gap, so an honest link is accused.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in 1 of 24,000 fresh `Histories` with a late start, seed 51101152. The code of 73ce32a2 has it too. It was not shown on the real programs.

**How it showed.** Five copies of a stream entered a slow link before the chain began. A witness then lost four packets, and in that gap's shadow the stream moved to a fast instance. The five were extra, and the fifth read `inject`.

**Cause.** No count bounds the extra copies of a class. But once as many had left as had entered, the class was gone, and only a function that may drop looked at the copies that it recalled.

**Fix.** Any hop does. An extra packet has copies if two or more of its name are recalled. One alone would not do: each packet that passes in a shadow is recalled, so each could then be replayed once.

**Cost.** In a shadow, replays of a packet that has passed twice are of unknown contents, however many there are. The promises allow that for copies.

**Test.** `Histories.N3280_*`. We saw its seed fail without the fix.
