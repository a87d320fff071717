"""A pool whose server 0 has a tmpfs of its own, in a private mount namespace."""

import ctypes
import os
import subprocess

import _pool


class Pool(_pool.Pool):
    def start(self, host):
        if host != "n0":
            return super().start(host)
        if ctypes.CDLL(None).unshare(0x20000):
            raise RuntimeError("no mount namespace")
        os.mkdir(own := self.mem + "/own")
        _pool.sh(f"mount -t tmpfs -o size=200m tmpfs {own}")
        self.procs[host] = self.spawn(
            host,
            [
                _pool.BIN,
                "memnode",
                "--listen",
                self.address(0),
                "--size",
                "160MiB",
                "--region",
                own + "/region",
                "--threads",
                2,
            ],
        )

    def fill(self):
        subprocess.run(f"cat /dev/zero > {self.mem}/own/filler", shell=True, capture_output=True)

    def close(self):
        subprocess.run(["umount", "-l", self.mem + "/own"])
        super().close()
