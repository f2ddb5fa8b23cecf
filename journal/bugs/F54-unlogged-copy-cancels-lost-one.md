# F54: In a dense stream an unlogged copy makes up for one that a tap lost, and its block is clean

Status: fixed

**Found by.** A reviewer of the deciding (a model).

**How it showed.** Simulator seed 909892.

**Cause.** The surplus passed down the stream unseen, each copy taking the arrival of the one before, until the loss used it up. No
difference was ever listed.

**Fix.** Each block notes when it held a repeated packet, and since when that had been repeated. It is of unknown contents if, at one hop,
the upper tap has passed packets unlogged since then and a tap was losing packets in the block's time. The first rule tried doubted a
repeated packet during any lapse. The reference of `tests/verify` rejected that in hundreds of histories as unknown without cause, and
rightly: an idle lapse alone can cancel nothing.

**Test.** `Vouching.AnUnloggedCopyDoesNotMakeUpForALostOne`, which fails on the old code.

**Cost.** A keepalive's blocks are unknown during a tap's losses, if it has run without a break since an earlier trouble or since the
verifier took the chain.
