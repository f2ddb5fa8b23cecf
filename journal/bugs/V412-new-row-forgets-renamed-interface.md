# V412: A renamed interface whose row is put again with `--host-mac` reads `absent` while it runs.

Status: fixed
Class: WRONG

**Found by.** A model that tested ports on the real programs of 0.7.0, and had written none of them. Its figures are not our runs.

**Cause.** A row's binding passed to its new form only if the two shared an identity, and `--host-mac` replaced them all. A new key of a confirmed chain never searched.

**Fix.** It passes on if they share any of the guest's addresses. If a row goes while its interface has another name, the next row of that name searches all interfaces once, and so does each row of a chain that comes back to the server. Such a port is `blind`, and says why.

**Test.** `PortsTest.V412_*`, and `tests/bugs/cloud/renamed_port_reads_absent.py`.
The script has no mark, since it was not run 20 times under load.
