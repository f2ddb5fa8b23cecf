"""A chain is added with `--wait` at an interface that does not exist yet. With --control it exists."""

# Fixed: N2341

import subprocess

from fleet import CONTROL, chain, main


def add_pair(name):
    subprocess.run(f"ip link add {name}0 type veth peer name {name}1".split(), check=True)


def scene(f):
    add_pair("in")
    if CONTROL:
        add_pair("out")
    f.boot()
    points = 'tagger_at = ["in0:rx"]\nexit_at = ["out0:rx"]'
    settings = f.root / "shop.toml"
    settings.write_text(chain("shop", 101).replace('egress = "127.0.0.1:9000"', points))

    def apply():
        return f.operator("chain", "apply", "--wait", settings, check=False).returncode

    first = apply()
    if not CONTROL:
        add_pair("out")
    is_ready = any(apply() == 0 for _ in range(10))
    return (
        (first != 1 and not CONTROL) or not is_ready,
        f"it exited {first} at first, and {'0' if is_ready else 'never 0'} with the interface there",
    )


main(scene)
