# F26: A backup made as root could not be restored as documented, and a port written `07100` passed the check for loops

Status: fixed

**Found by.** A tester (a model), who saw each once.

**How it showed.** `sudo -u chainwitness chainwitness restore` could not read root's file. A chain whose egress was its own
tagger, with a leading zero, was accepted.

**Cause.** A backup is for its owner alone, and `restore` refused to run as root. The check compared the addresses as text.

**Fix.** `restore` now runs as root too. It opens the backup, and then acts as the data folder's owner, as `init` does. The check
compares the parsed address.

**Test.** `LedgersAreRestored` restores as root into another user's folder, where it can. The refusals in `tests/control/commands_test.cc` have the port.

**Cost.** A backup must be a file and not a pipe, as before; the refusal now says so.
