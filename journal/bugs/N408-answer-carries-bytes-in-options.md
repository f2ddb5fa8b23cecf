# N408: a function can still send a few bytes of its own in an answer's options

Status: open

**Found by.** A developer (a model), as a limit of the fix of N384.

**How it showed.** In a unit test, an error about a packet with an extension header has one as long, with other bytes, and is a permitted answer.

**Cause.** Only the length of IP options and extension headers is compared. TCP options in a reset or a quote are not compared at all.

**Fix.** None tried. Linux echoes a recorded route and a timestamp with new entries, so each option needs a rule of its own.

**Test.** `Errors.Open_N408_AnAnswerCarriesNoBytesOfItsOwnInAnExtensionHeader`, for extension headers.

**Cost.** None yet.
