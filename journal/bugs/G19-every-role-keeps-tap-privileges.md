# G19: gateways and ledger nodes keep the taps' capabilities

Status: fixed
Class: SECURITY

**Fix.** A node that is no tap gives up `CAP_BPF`, `CAP_PERFMON` and `CAP_NET_ADMIN` before it starts a thread or opens a socket. That is done in the program, not in the units, since
one unit starts all of a machine's nodes, and the other's name does not tell the role. Linux then also refuses it `ptrace` of a tap of the same user, whose capabilities it lacks.

**Test.** `tests/bugs/operator/only_taps_keep_privileges.py`.
