"""The operator runs `status` only with --gateway, and later makes new bundles. A first ledger node that is reinstalled
from one must not found its groups again. With --control `status` is run without the flag.
"""

# Fixed: N181

from fleet import CONTROL, FRONT, main, wait


def scene(f):
    f.install(f.init())
    f.start()
    flags = [] if CONTROL else ["--gateway", f"http://{FRONT}:7602"]
    assert wait(lambda: f.operator("status", "--check", *flags, check=False).returncode == 0, 30)
    seeds = list(f.init().rglob("seed"))
    return bool(seeds), f"the bundles of a running cluster hold {len(seeds)} seeds"


main(scene)
