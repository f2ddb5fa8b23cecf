"""A chain is added with `--wait`, and one of its two exits names an interface that does not exist.

With --control both name one that does not.
"""

# Fixed: N2341

import subprocess

from fleet import CONTROL, main

CHAIN = """
[[tenant]]
name = "shop"

[[chain]]
tenant = "shop"
name = "shop"
vni = 101
tagger = "tagger"
tagger_at = ["in0:rx"]
exits = [{{ name = "a", node = "exit", at = ["{first}:rx"] }}, {{ name = "b", node = "exit-b", at = ["typo:rx"] }}]
"""


def scene(f):
    for name in ("in", "out"):
        subprocess.run(f"ip link add {name}0 type veth peer name {name}1".split(), check=True)
    f.nodes["exit-b"] = dict(role="exit", host="127.0.5.1")
    f.boot()
    settings = f.root / "shop.toml"
    settings.write_text(CHAIN.format(first="typo" if CONTROL else "out0"))
    done = f.operator("chain", "apply", "--wait", settings, check=False)
    assert done.returncode in (0, 1), done.said
    allowed = f.operator("chain", "apply", "--wait", "--allow-absent", settings, check=False).returncode
    codes = done.returncode, allowed
    return codes != (1, int(CONTROL)), f"it exited {codes}: {done.said}"


main(scene)
