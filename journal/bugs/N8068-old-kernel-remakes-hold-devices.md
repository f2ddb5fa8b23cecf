# N8068: On Linux 6.1 an idle tagger remakes its hold devices for ever, and warns that one was changed.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of e2e307a6. The figures of how it showed are that model's, not our own runs.

**How it showed.** Under QEMU, on 6.1.197, four times in 40 s with no traffic, at gaps that doubled. Each remake stops all holds. It did not show on 6.12, or with 0.7.0.

**Cause.** V901's proof of the devices counted a failure unless every probe had come back as `BPF_PROG_TEST_RUN` returned. On Linux 6.1 they come back later: a trace showed all three still out after nearly every proof. We take it that they wait for `ksoftirqd`. Three such looks made the devices duds.

**A wrong guess.** We first took it that only the last probe is out, and allowed one. The script still counted four remakes.

**Fix.** The probes have until the next proof to come back, and one is made at each look while any is out.

**Cost.** Devices whose fences are really lost are replaced one look later, which is 0.1 s. Holds stop as soon as they did. On 6.1 no spell begins in the moment that a proof's probes are out, as before this fix.

**Test.** `tests/bugs/plane/old_kernel_remakes_hold_devices.py`, which has no mark, since it needs QEMU and Debian's kernel. It counted 4 remakes before the fix and none after it, in one run each.
