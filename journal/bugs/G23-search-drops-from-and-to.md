# G23: a search discards "from" and "to"

Status: fixed
Class: WRONG

**Fix.** They name the side of what follows, in any order. A port with no side may be at either end. The page says how it read the search, and refuses two of one side.

**Test.** `test_from_and_to_name_the_sides_in_any_order` in `tests/cli/page_claims_check.py`.
