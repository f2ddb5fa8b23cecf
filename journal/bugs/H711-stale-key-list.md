# H711: A gateway that is cut off from the controller lists old keys and destinations as current, with no warning.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** api.md: "Every gateway gives the same answers". The brief's promise 6.
- **What happens:** 40 s after an admin key and a destination were added, a gateway that is cut off from group 0 lists neither. Both commands exit 0 with no warning.
- **Cause:** the GET routes of keys_api.cc and push_api.cc read the directory without `absence_known()`.
- **Runs:** 2 of 2. Control passed. **Fix:** answer 503 when out of touch, also for `GET /v1/sign-in`.

**Test.** `tests/finds/clients/stale_key_list.py`, which is expected to fail.
