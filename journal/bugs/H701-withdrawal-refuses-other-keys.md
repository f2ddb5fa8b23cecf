# H701: Withdrawing one key makes a gateway refuse the tenant's other, valid keys with 401, which ends their followers for good.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A gateway was cut off for 3 s while the tenant withdrew one key. Its other keys got 401 there, and followers ended for good.

**Cause.** A verdict group says only that some token of the tenant's was withdrawn, and the gateway called all of them invalid.

**Fix.** It answers 503 until it has caught up, so a client goes on at another gateway.

**Cost.** The withdrawn token gets 503 there too, and not 401.

**Test.** `Lagging.H701_*`. The tester's script passed on the real programs.
Its control passed too.
