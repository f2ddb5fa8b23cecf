# N408: A function with reject can still put bytes of its own in an answer's route, timestamp, signature or multipath option.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), as a limit of the fix of N384.

**How it showed.** In a unit test, an error about a packet with an extension header has one as long, with other bytes, and is a permitted answer.

**Cause.** Only the length of IP options and extension headers is compared. TCP options in a reset or a quote are not compared at all.

**Fix.** Each option of an answer and of its quote must be one that the dropped packet had, with the same bytes (`src/permit/echoed_options.h`). Whoever answers writes into a few:
recorded and source routes, timestamps, and a reset's signature or multipath option. Those may have other contents, if the packet had one as long. A function with `normalize` may
choose TCP options anyway. A late error about a fragment is in doubt unless its options are the same.

**Test.** `Errors.AnAnswerCarriesNoBytesOfItsOwnInAnExtensionHeader`, `NorInTcpOptions` and `NorInIpOptionsThatAreNotItsToFillIn`.

**Cost.** 32 bytes more for each packet that a witness holds.

**Reopened.** This entry was "a function can still send a few bytes of its own in an answer's options", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A function with `reject` can still put bytes of its own in an answer's route, timestamp, signature or multipath option. The dropped packet must have had one as long.

**Second fix.** An answer that has filled in an option is still tied to its packet, and is then in doubt: nothing can check bytes that the function wrote. To accuse would be wrong, since Linux must fill in a recorded route. With `normalize` a function may choose TCP options anyway.

**Cost.** `ping -R` into a rejecting firewall leaves a block unknown.

**Test.** `Errors.N408_*`, which fails without the fix. The script that first showed the bug passes, with and without `--control`. `NorInIpOptionsThatAreNotItsToFillIn` asked for the old answer, and now asks for the doubt.
