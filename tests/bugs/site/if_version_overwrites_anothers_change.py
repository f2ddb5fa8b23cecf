"""V502. "`chain apply --if-version` overwrites no other's change." (CHANGELOG.md)

Two workers read a staged chain, which has version 1. Each puts it live with an edit of its own, and `--if-version 1`.
The fault stands if the second is accepted too, and so undoes the first one's edit. With `--readd`, the chain is live,
and the first worker removes it and adds it again with its edit.

Control: the chain is live from the start, and the first worker only applies its edit.
"""

# Fixed: V502

import sys

from harness import CONTROL, kernel_chain, main, network, wait_for

READD = "--readd" in sys.argv


def scene(site):
    network()
    site.add_edge()
    site.boot()
    site.apply(kernel_chain(more="" if CONTROL or READD else "staged = true"))
    read = site.chains()["watched"]["full_version"]

    first = kernel_chain(function="may_drop = true")
    if READD and not CONTROL:
        site.operator("chain", "remove", "watched")
        wait_for(lambda: site.apply(first, "--if-version", "0", check=False).returncode == 0, 40, "the new chain")
    else:
        site.apply(first, "--if-version", read)
    between = site.chains()["watched"]["full_version"]
    second = site.apply(kernel_chain(more='max_delay = "5ms"'), "--if-version", read, check=False)
    is_kept = "may_drop = true" in site.operator("chain", "list", "--toml").stdout
    return second.returncode != 2 or not is_kept, (
        f"both read version {read}; after the first change it was {between}; the second exited {second.returncode} "
        f"({second.said}); the first one's may_drop is {'kept' if is_kept else 'gone'}"
    )


main(scene)
