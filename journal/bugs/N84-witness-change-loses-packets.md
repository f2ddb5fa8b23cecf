# N84: giving a witness another function dropped the packets inside the old one

Status: fixed

**Found by.** A tester (a model), on 9bb1a7a. Its figures are not our own runs.

**How it showed.** With functions of 20 ms at 500 packets/s, each change lost about 31 packets, all counted as
`not_from_function`.

**Cause.** Only a tap that left a chain lingered. One that stayed refused its old function's address at once.

**Fix.** For 3 s after a change a witness also takes packets from its former instances.

**Test.** `TapPumpTest.TheReturnPortTakesOnlyWhatTheFunctionSends`. The tester's script lost 35 of 8,087 packets before, and none
after.

**Cost.** None.
