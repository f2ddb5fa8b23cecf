"""H1101. `restore` takes a healthy cluster for a dead one if its gateway answers "401".

Promise (docs/backup.md): "`restore` refuses, and changes nothing, if ... The cluster still works".

Trigger: the operator's token was rotated, and the set-up folder still has the former one, as when it was rotated from
another machine. With --control the token is not rotated.
"""

# Open: H1101
# Shows: by timing
from harness import CONTROL, main, need, say


def scene(f):
    f.boot()
    f.traffic()
    need(lambda: len(f.verdicts()) >= 2, 20, "verdicts")
    f.operator("backup", "monday.cwb")
    token = f.token()
    if not CONTROL:
        f.operator("rotate-operator-token", "new.token")
        token = (f.root / "new.token").read_text().strip()

    def works():
        return f.must("/v1/operator/status", token=token)["health"]

    need(lambda: works() == "healthy", 20, "health")
    authority = (f.setup / "ca.key").read_bytes()
    done = f.restore("monday.cwb", check=False)
    say(done.said[:300])
    replaced = (f.setup / "ca.key").read_bytes() != authority
    return (
        done.returncode == 0 or replaced,
        (
            f"expected a refusal that changes nothing, since the cluster is {works()}; restore exited"
            f" {done.returncode}, and {'replaced' if replaced else 'kept'} the set-up folder's authority and tokens"
        ),
    )


main(scene)
