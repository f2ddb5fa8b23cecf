#!/usr/bin/env python3
"""A gateway shows a certificate of another authority. A command in the set-up folder must work with that as --ca."""
# Fixed: H605

import subprocess

from fleet import FRONT, main, wait


def scene(f):
    words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway"
    words += f" -addext subjectAltName=IP:{FRONT} -keyout api.key -out api.crt"
    subprocess.run(words.split(), cwd=f.root, check=True, capture_output=True)
    f.nodes["gateway"] |= dict(api_certificate=str(f.root / "api.crt"), api_key=str(f.root / "api.key"))
    f.install(f.init())
    f.start()

    def status():
        return f.operator("status", "--ca", "api.crt", check=False)

    return not wait(lambda: status().returncode == 0, 40), status().said


main(scene)
