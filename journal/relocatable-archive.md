# One archive for other distributions

## The problem

The .deb needs Debian 12's own versions of 61 shared libraries, such as RocksDB 7.8 and protobuf 3.21. A hypervisor that runs another distribution has few of them.

## How it carries them

| Option | |
|---|---|
| A package for each distribution | Not built. Each would be another program, with other libraries, to test. |
| Static linking | Not built. A study counted 60 archives to link (not our own run). It also makes the LGPL's libraries irreplaceable. |
| A container image | Not built. Taps need the host's network and capabilities, and a reload needs two processes at once. The archive is all that an image would hold. |
| Libraries beside the program, with the machine's glibc | Not built. Ours is 2.36, so nothing older would run it. |
| Our loader, named in the program | Not built. That path must be absolute, so it would run from one folder. |
| A shell script that runs our loader | An empty root has no shell. |
| **A static launcher that runs our loader** | Chosen. The program is the .deb's, byte for byte but for its symbols. |

The archive is 25 MB, and 63 MB unpacked. The launcher is replaced by the program, so pids, signals and ambient capabilities are as with the .deb.

## What is looked up at run time

With the libraries alone, four things broke. Each row was seen by taking its remedy out, and running `tests/package/archive_check.py`.

| What | Without the remedy | Remedy |
|---|---|---|
| `up` starts nodes by `/proc/self/exe`, which is now the loader | No node starts: `error while loading shared libraries: run` | The launcher passes on the path that it was called by. Its links are not followed, so moving a link and reloading is an upgrade, or a roll-back. |
| glibc loads the modules that the machine's `nsswitch.conf` names | The first look-up of a name ran the machine's module. Ours is made to crash; a real one is built for another glibc. | `__nss_configure_lookup`: only files and DNS, which are part of glibc 2.36. The price is that names from mDNS or LDAP are not found. |
| OpenSSL reads the machine's `openssl.cnf`, at Debian's path | With one that demands the FIPS provider, the nodes do not come up. | The launcher names no file. So the archive does not follow a machine's crypto policy. |
| libcurl and OpenSSL look for the trusted authorities at Debian's paths | `error setting certificate file`, so no public gateway, webhook or sign-in provider is believed | One function finds the distribution's file, for all three clients. We ship no list, since it would go stale, and lack the provider's own. |

Under `strace`, a running cluster names only `nsswitch.conf`, `localtime`, `malloc.conf` and `ld.so.preload` in `/etc`, and no library, locale or `gconv` module outside the archive.
The loader has no switch for the last file, so a machine that uses it puts its own library into our process.

Two small things took thought. The process would be called `ld-linux-x86-64`, so the loader is run through a link named `chainwitness`. And the loader splits its library path at `:` and `;`, so it is given `$ORIGIN`, and not the folder's name.

## The test

It unpacks the archive into `/srv/any: folder;` of a root that has only `/proc`, `/sys`, `/dev/null` and `/dev/net/tun`. A user who is not root, with the units' capabilities, runs `up`.
The chain is watched in the kernel, has clean blocks, and tells five drops. No process has code from outside the folder.

Then the root gets another distribution's traps, and the link moves to a second copy. After a reload all three taps go on with their logs, the first copy is deleted, and five more drops reach a webhook by its name.

In the first run, at a load average of about 100, the reload was an ordinary restart: 996 packets read `tap_blind`, with `tagger_restarted`, and all ten drops were told.
Its author then let the test reload up to three times, which hid [N6450](bugs/N6450-a-slow-reload-is-a-restart.md). That is fixed, and the test again allows one reload and no gap.

No real second distribution was tried, nor SELinux. The kernel was the build machine's.
