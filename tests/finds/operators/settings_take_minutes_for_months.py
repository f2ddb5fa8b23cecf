"""N2045. operations.md: "Erasing cannot be undone, and `m` means minutes, so a time of less than a day needs `--yes`."

Trigger: the settings file says `retention = "6m"`, for six months. --control: it says "180d"."""

# Open: N2045
# Shows: by timing
from harness import CONTROL, main


def scene(f):
    f.head += f'retention = "{"180d" if CONTROL else "6m"}"\n'
    f.write_settings()
    done = f.attempt("init", f.settings, "--bundles", "bundles")
    if done.returncode != 0:
        assert "retention" in done.said, done.told
        return False, f"init refused: {done.told}"
    f.install(f.root / "bundles")
    f.start()
    assert f.healthy()
    seconds = int(f.status()["retention"]) // 10**9
    return 0 < seconds < 86400, f"init gave {done.told}, and the cluster erases verdicts after {seconds} s"


main(scene)
