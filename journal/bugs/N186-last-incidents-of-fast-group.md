# N186: "The last N incidents" gave older ones from a fast group while a slow one had newer

Status: fixed

**Found by.** A developer (a model), by reading. I showed it in the simulated cluster.

**How it showed.** The newest tampering lay behind 9,000 drops in a group that answered slowly. `last=1` gave an older one from another group, and a stream that began so never showed the newer.

**Cause.** When its second was up, a gateway filled the answer from whatever it had.

**Fix.** It takes no further incident once it has used up those of a group that is still searching. The answer is then short, and has `earlier`, with which the commands,
the web page and streams already go on. A group that does not answer at all holds up nothing, and makes the answer `behind`, as before.

**Test.** `Claims.TheLastIncidentIsNotTakenFromAFastGroupWhileASlowOneSearches`.

**Cost.** None.
