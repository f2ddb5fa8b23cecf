# K25: an inline witness read merged UDP and very small TCP segments as `modify`

Status: fixed

**Found by.** The project's own manual, which stated it as a limit.

**How it showed.** A function whose device merged them was accused.

**Cause.** The witness noted only TCP segments of about 200 bytes or more.

**Fix.** It notes every TCP segment and UDP datagram with data, and cuts a merged frame back into those, with one IP id if they had one (F28).

**Test.** `Unmerger.CutsWhatAFunctionMergedAsItWentIn`. It was not tried with a real device that merges UDP.

**Cost.** As for F28. A merged UDP frame stays whole if a datagram of its size and first 8 bytes went in within 4 s, so that no tenant's datagram is
ever cut by mistake.
