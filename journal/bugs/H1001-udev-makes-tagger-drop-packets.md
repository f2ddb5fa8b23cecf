# H1001: On a stock Debian 12, a kernel tagger at an rx point drops nearly all of the tenant's packets and accuses the link, while status says healthy.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/install.md: "ChainWitness runs on Debian 12"; kernel taps need "Linux 6.1 or later". docs/kernel-tagger.md: "None passes through the process, so none is lost".
- **What happens.** The package was installed on the minimal Debian 12 of `make test-package` (Linux 6.1, systemd, udev, no network manager), with one chain: `--tagger-at far:rx --exit-at out:tx`.
  Nothing else was done. Of 2,000 packets 43 arrived. The tenant reads "1957 packets dropped between the entry and the exit", and `status` says `healthy`.
  The kernel logs `tc mirred to Houston: device cwhub0 is down`. `rx` is the point of the manual's examples.
- **Cause.** `HoldQueues::make_hub` (src/kernel/hold_queues.cc) makes the bridge `cwhub0` with no address of its own. systemd-udevd's default `MACAddressPolicy=persistent` then gives it one
  (`addr_assign_type` 3), and a bridge with no ports loses its carrier at that. Before Linux 6.4 held frames reach the hub by `mirred`, which drops what it cannot send.
  `HoldQueues::work` looks only at `IFF_UP`, so nothing notices. Tests miss it because no udev serves their namespaces, and `make test-package` tries only `tx`.
  The manual's "Tell a network manager to leave `cwh*` alone" is no excuse: this system has none, and the package ships no such rule.
- **Runs.** With the package and the real udev (checker/inside_rx_tagger.sh), 2 of 2: 43 and 69 of 2,000 arrived. With a `.link` file that keeps udev off `cwhub*`, all 2,000 did, and 1,896 were clean.
  The script boots Debian's kernel in QEMU and sets the address itself, in about a minute: 3 of 3, with 85 to 180 of 1,000 arriving. In its control all 1,000 did. Every run was under emulation.
- **207f277** has no `cwhub` in its source. It was not run.
- **Fix.** Give the hub an `IFLA_ADDRESS` as it is made, so that udev leaves it alone. Have `work()` demand a carrier too, and hold nothing without one. Add an `rx` chain that counts arrivals to tests/package/inside.sh.

**Test.** `tests/finds/newcomer/udev_makes_tagger_drop_packets.py`, which is expected to fail.
