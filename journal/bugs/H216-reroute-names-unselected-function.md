# H216: Findings beside a selective function name it, though the packet must not cross it.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** verdicts.md, `where` is "The functions skipped"; promises.md, `wrong_finding`.
- **Seen:** with a TCP-only proxy after the firewall, a UDP bypass is `reroute fw,proxy`, and a UDP injection is at `proxy>ips`. Five of the ten findings lack the truth under `or` too.
- **Cause:** `Layout::where` and `sender_name` do not know the packet's marks.
- **Fix:** carry the marks in the finding, and name only legs that get the packet.

**Test.** `tests/finds/networks/reroute_names_unselected_function.py`, which is expected to fail.
