# P22: Signing in never asked UserInfo, so some providers' users got no grant.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), from OpenID Connect Core, section 5.4.

**Rule.** UserInfo adds the claims that the ID token lacks, if it names the same subject. It is not signed, so it replaces none.
The same tester saw that a grant on a boolean or a number never matched, and that a null `azp` or `nbf` was malformed. Such a claim now matches its text, and a null one is absent.

**Test.** `Providers.P22_*` and `IdTokens.UserInfoOnlyAddsClaimsOfTheSameUser`.
