# Review of the tests that f04d657a changed

By a tester (a model) that wrote none of it, from reading.

| Change | Judgement |
|---|---|
| `core_test.cc`: the fixture moves to a header, and the format byte is 3 | Accepted. |
| `SavesLessIfItMustAndThenExcusesWhatItForgot` saves with no room for filters | Accepted. Its assertions are the same. |
| `histories_test.cc`: `check_surplus`, and forgeries beside trouble | Accepted. It demands more. |
| `trial.cc` gives filters as much room as names | Accepted. |
| `recording_sink.h` keeps the outer ECN | Accepted. |
| `network_rig.cc` routes an answer by the functions that its connection passes | Accepted: the old rig called the product's own rule, and so shared H214. The new one goes by selectors too, and so cannot show N2300. |

The tests that replace the deleted scripts of `tests/finds` were not compared with them.

H211 is marked fixed, but N2302 and N2306 are left of it. N2307 is left of H103.
