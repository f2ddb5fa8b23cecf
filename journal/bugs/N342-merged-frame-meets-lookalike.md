# N342: N264's fix accused an honest NAT or normalizer whose input capture was merged

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** A resend after GRO gave `drop` and `modify`. Two uploads of one file through `nat,normalize` gave 199 `modify`. `9bb1a7a` was right in both.

**Cause.** The merged frame was put inside the function in place of its segments, so a later segment with the same bytes fitted better than a piece of it.

**Fix.** Segments that were only merged go in as they were.

**Test.** `nat_after_gro_accused.py` and `same_upload_through_nat_accused.py` in `tests/bugs/captures`.

**Cost.** None.
