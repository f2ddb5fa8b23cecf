# N581: a cursor file still skips unread incidents

Status: fixed

**Found by.** A tester (a model), on the real programs. The fixes of N520 and N525 had left it.

**How it showed.** A pager died with an incident unread. The next run did not print it if the output had been a socket pair, or if that run had no
`--follow`.

**Cause.** Only pipes were waited for. And a listing that found `FILE.start` asked for all since then, without the last 20 before.

**Fix.** Sockets are waited for too. Such a listing counts the incidents since the start, and asks for so many more than its last 20.

**Test.** `tests/bugs/clients/unread_incidents_skipped.py`.

**Cost.** That listing reads those incidents twice.
