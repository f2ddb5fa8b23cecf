# N1200: a copy that is held for nearly 30 s can be counted twice, as a drop and an injection

Status: fixed
Class: WRONG

**Found by.** The core's generator, in 2 of 1.2 million histories, and in none of the 2 million before.

**Cause.** The held copy comes out while a later one of its stream is inside, and takes that one's place. Each later copy does the same, with a cut each time, so the class is
born anew. The extra copy shows only when the stream pauses, and its range does not reach back. If that is over 30 s after the drop, the two halves do not fit. The hop is the guilty one.

**First idea.** A class could inherit its birth from the one before, where a missing half has its bytes.

**Fix.** A hop remembers what it has lost for as long as copies of it keep entering. An extra copy of that, whose missing half is too old to fit, is a sequel.

**Test.** `Histories.N1200_*`.
