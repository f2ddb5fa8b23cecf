# F40: One tenant's malformed `/v1/follow` bodies took the gateway's thread

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** Sixteen connections posted 4 MB of empty objects, and another tenant's reads and stream were late.

**Cause.** A body was charged by its bytes, but parsing costs by its values, several times as much for such a body. It was parsed
whole before its shape was checked.

**Fix.** One pass counts values and depth. More than a list of 50,000 chains could hold is refused unparsed, and the rest is
charged by the value.

**Test.** `Claims.ABodyThatIsNoListOfChainsIsNotParsed`.

**Cost.** One more pass over the body.
