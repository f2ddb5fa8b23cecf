#!/usr/bin/env python3
"""Ctrl-C ends a long `chain apply` that has made a tenant. Its token must be printed all the same."""
# Fixed: H620

import signal

from fleet import chain, main, wait


def scene(f):
    f.boot()
    f.stop("exit")  # Each batch now waits for it.
    chains = "".join(chain(f"c{n}", 1000 + n) for n in range(6000))
    (f.root / "many.toml").write_text('[[tenant]]\nname = "bolt"\n' + chains)
    words = [f.program, "chain", "apply", "--wait", "many.toml", "--data-dir", f.setup]
    f.launch("apply", words, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    assert wait(lambda: f.status().get("tenants") == 2, 60)
    f.signal(signal.SIGINT, "apply")
    ended = f.processes["apply"].wait(60)
    return ended != -signal.SIGINT or "added tenant 'bolt' with token" not in f.log("apply"), f"exit {ended}"


main(scene)
