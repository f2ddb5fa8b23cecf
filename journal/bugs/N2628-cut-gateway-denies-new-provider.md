# N2628: A gateway that is cut off from group 0 tells a user that the tenant has no identity provider, though it has.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** api.md: "Every gateway gives the same answers", and after 2 s out of touch it answers 503 for what may be new. The provider is set at the other gateway during the cut.
6 s into the cut, signing in gets 404, "no tenant of that name has an identity provider". `sign-in set` does say that this gateway has not heard. 5 of 5 runs; the control passed.

**Cause.** Only read. `SignInApi::sign_in` asks only whether the directory was ever loaded.

**What closed it.** It answers 503 while it is out of touch, as it does for tokens and chains.

**Test.** `tests/bugs/clients/cut_gateway_denies_provider.py`. We saw it fail without the fix.
