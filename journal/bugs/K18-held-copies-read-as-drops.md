# K18: A link that holds copies of a dense stream again and again, each within the limits, can still be told as dropping some

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** A link held every eleventh keepalive for 300 ms.

**Cause.** A held copy's arrival can go to the next held one. The hop is then short of a copy for as long as it goes on holding them, which
is also how a real drop looks, and the count is cut after 4 s.

**Earlier attempts.** In part. An overtaken copy no longer takes an arrival that is owed, and within a group the oldest missing copy is paired first, up
to 0.8 s past its limit. The story that first showed it passes. Of 6,000 seeded stories about 7 with holds are still accused. Never cutting
the count would end it, and would let a link hide drops for as long as the stream lasts.

A second developer (a model) traced three stories, and found that no rule can end it. A link that holds every third copy for three periods
puts each in the next one's place. Until it stops, the logs are exactly those of one drop. Three other rules for who is owed an arrival gained
nothing ([loose-streams.md](../loose-streams.md)).

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). Each exit takes the oldest copy, so holds within the limit accuse nobody.

**Test.** `Keepalives.K18_*`.
