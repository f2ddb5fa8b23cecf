# H1002: On a host with systemd's udev, a kernel tagger at a tx point holds nothing, so no block is ever clean and make test-package fails.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/kernel-tagger.md: where the tagger holds nothing, "`chainwitness status` and its log say why". README.md: "A chain needs about 25 packets/s to carry a MAC".
- **What happens.** No block is clean; they read `timing_noise`. The hold queues carry no frame, `chainwitness_tap_unheld` is 0 and `status` is healthy. **`make test-package` fails for this reason,** in `expect_kernel_taps`.
- **Cause.** That of H1001. The `tx` queues are macvlan devices on the hub, and go `LOWERLAYERDOWN` with it. This half shows on Linux 7.3 too.
- **Runs.** With the real udev on Linux 6.1, 6 of 6 boots; with a `.link` file that keeps udev off `cwhub*`, blocks were clean (1 of 1). The script: 3 of 3, and its control passed. On Linux 7.3 an `rx` point was unharmed (`--rx`, once).
- **Fix.** As for H1001. Both scripts set the address themselves, so they pass only once the tagger also mends a hub that has lost its carrier. `make test-package` and checker/inside_rx_tagger.sh judge a fix that only keeps udev away.

**Test.** `tests/finds/newcomer/udev_stops_all_holds.py`, which is expected to fail.
