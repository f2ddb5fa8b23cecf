# H617: `up` does not say why a tap cannot start, and names the wrong port.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** install.md: "If one cannot start, `up` says why".
- **What happens:** UDP 7100 is taken, and `up` says "cannot reach http://127.0.0.1:7101: Connection refused".
- **Runs:** 3 of 3. 207f277 says why.
- **Fix:** add the log's last error to that line.

**Cause.** A tap in a shared process keeps trying and does not exit, and `up` looked only at exits.

**Fix.** `up` gives the cause from the tap's log.

**Test.** `SupervisorTest.H617_*`. The tester's script passes, with and without `--control`.
