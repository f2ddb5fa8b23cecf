"""What a tenant's command is connected to."""

import subprocess


def is_connected(process, port):
    listing = subprocess.check_output(["ss", "-Htnp", "state", "established", f"dport = :{port}"], text=True)
    return f"pid={process.pid}," in listing
