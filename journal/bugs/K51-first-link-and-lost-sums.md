# K51: Tampering on the first link gets no finding if the tagger restarts before its sums are read

Status: open

**Found by.** The project's own documents.

**How it showed.** By reading; the test now shows it. Its blocks are of unknown contents.

**Cause.** The tagger keeps its sums back until a MAC fails, so that clean rests on timing. They die with it. Likewise nothing is proved
while taps are blind at their start.

**Fix.** None. Sending the sums early would end it, at the price of what the timing is for.

**Test.** `Played.Open_K51_AModificationOnTheFirstLinkIsToldThoughTheTaggerRestarts`.

**Cost.** None yet.
