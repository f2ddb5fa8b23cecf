#!/usr/bin/env python3
"""`server expel --gateway` runs beside another cluster's data folder. It must bar nothing there."""
# Fixed: H1121

from fleet import EDGE, FRONT, main


def scene(f):
    f.boot()
    other = f.root / "chainwitness-data"
    other.mkdir()
    (other / "gateways").write_text("http://127.0.0.1:7602")
    f.run("server", "expel", EDGE, "--gateway", f"http://{FRONT}:7602", "--token-file", f.setup / "operator.token")
    return (other / "barred-gateways").exists()


main(scene)
