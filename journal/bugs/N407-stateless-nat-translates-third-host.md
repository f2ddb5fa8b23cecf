# N407: a stateless NAT is accused if it translates a third host's address in that host's error

Status: open

**Found by.** A developer (a model), as a limit of the fix of N382.

**How it showed.** In a unit test, a router's error that leaves with another source address gets no tie. Nor does the NAT's own error to a translated
sender's outer address.

**Cause.** No connection shows how the router's address should be translated.

**Fix.** None tried. Allowing any source would let a function disguise who sent an error.

**Test.** `Errors.Open_N407_AStatelessNatMayTranslateAThirdHostsError`, for the first case.

**Cost.** None yet.
