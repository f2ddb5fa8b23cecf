# P23: Signing in never tried a provider's second address.

Status: fixed
Class: OTHER

**Found by.** A tester (a model).

**Cause.** libcurl gives a silent first address half of all the time, 7.5 s, and the gateway gave up after 4 s.

**Rule.** An address that is silent for 2 s is left (`TCP_USER_TIMEOUT`), and each address has its own 4 s, within the call's limit.

**Test.** `tests/bugs/clients/providers_second_address_never_tried.py`.
