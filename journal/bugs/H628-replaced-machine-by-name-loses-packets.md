# H628: After an inline tap's machine is replaced under the same host name, the tap before it sends to the old address for up to 30 s, and the link is accused of the loss.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** From 3 s after the new exit was healthy, 6,946 of 9,001 packets were lost and told as dropped.

**Cause.** A name was looked up again only after 30 s.

**Fix.** It is looked up twice a second.

**Cost.** Two look-ups a second for each name that an inline tap sends to. The name server's own caching still applies.

**Test.** `NextHops.H628_*`.

**Ran.** The tester's script: all 9,001 arrived.
