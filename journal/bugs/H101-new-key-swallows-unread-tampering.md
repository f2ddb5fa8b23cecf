# H101: A new key during a verifier's failover throws away the logs that were not yet read, so the tampering in them is never told.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** operations.md: "what came before the change is judged first", and a new key costs "No gap".
- **Seen.** The verifier hangs, a link alters five packets, and the key is rotated before the spare has taken over. No finding, only a `settings_changed` record. In the sweep, with
  both verifiers down, a new `max_delay` swallowed 9 s of deeds on every hop, and what a firewall forged had no finding for the 12 s that the run went on.
- **Cause.** `verify/chain_verifier.cc`, `for_settings`, throws the checkpoint's place away if its version is not the present one. `ChainFeeds::subscribe` then asks only for logs of the
  present version. The taps keep the old logs for 60 s, but the new owner has only the newest settings. By the code, `OwnedChain::set_settings` does the same whenever the chain's verifier is set aside.
- **Runs.** 4 of 4. 207f277 has it too.
- **Fix.** Give a new owner the settings from the checkpoint's version on, for as long as the taps keep those logs, and play them in order.

**Test.** `tests/finds/core/new_key_swallows_unread_tampering.py`, which is expected to fail.
