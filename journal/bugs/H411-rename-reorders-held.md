# H411: Renaming the tagger's interface lets later packets overtake the ones that it holds.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 1. witness-guide.md: "The node follows interfaces by name as they come and go."
- **What happens:** In 326 renames of the tagger's live interface, 26 packets were overtaken, and 1 to 22 in each of three runs of about 100. The checker saw it at a `tx` point too.
- **Cause:** `Hooks::mend` detaches, and `Watcher::resettle` erases the key, without `Gates::let_go`.
- **Runs:** 4 of 4. **207f277:** not tried.
- **Fix:** Let the hook's chains go before any detach.

**Test.** `tests/finds/plane/rename_reorders_held.py`, which is expected to fail.
