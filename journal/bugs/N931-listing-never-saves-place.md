# N931: after a failed first run, a listing saves no place while one chain has no age

Status: fixed

**Found by.** A tester (a model).

**How it showed.** The first run of `incidents --cursor-file` found the gateway down, and the tenant had a chain whose tagger had not started. Each later run
printed the same tampering again.

**Cause.** A regression of N893, which took an unknown age for a silent ledger group. A chain that was never heard of leaves the age unknown too.

**Fix.** The incidents since the start are read backward, where a silent group shows as an `earlier` that does not move. The place is withheld only then,
or if that read has no age and may be another gateway's: the first page had an age, or a try failed between them.

**Test.** `tests/bugs/clients/listing_never_saves_place.py`, and
`test_an_unknown_age_keeps_a_late_listing_from_its_place_only_if_a_group_is_silent` in `tests/cli/commands_claims_check.py`.

**Cost.** None.
