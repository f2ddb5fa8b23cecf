#!/usr/bin/env python3
"""Two `rotate-operator-token` run at once with one file. Only one may go on, and its token must work."""
# Fixed: H608

from concurrent.futures import ThreadPoolExecutor

from fleet import main


def scene(f):
    f.boot()
    for turn in range(40):
        with ThreadPoolExecutor(2) as pool:
            both = list(pool.map(lambda _: f.operator("rotate-operator-token", "new.token", check=False), range(2)))
        if sum("exists already" in done.said for done in both) != 1:
            return True, f"at try {turn}: {[done.said for done in both]}"
        (f.root / "new.token").replace(f.setup / "operator.token")
    return not f.healthy(), f.status()["health"]


main(scene)
