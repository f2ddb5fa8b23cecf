"""A server is out of the settings during `init --new-authority`, and is listed again. Its fresh bundle does not let it
join.

With `--control` it stays in the settings.
"""

# Fixed: N3244

from fleet import CONTROL, main

WITNESS = {"witness": dict(role="witness", host="127.0.5.1")}


def scene(f):
    f.nodes |= WITNESS
    f.boot()
    f.stop()
    if not CONTROL:
        del f.nodes["witness"]
    f.change_over(f.init("--new-authority"), *(node for node in f.nodes if node != "witness"))
    f.nodes |= WITNESS
    f.change_over(f.init(), "witness")
    if f.healthy(20):
        return False, "it has joined"
    problems = f.status().get("problems")
    assert problems == ["nodes that are down: witness"], problems
    return True, f"{problems}; its log ends: {f.log('witness').splitlines()[-1]}"


main(scene)
