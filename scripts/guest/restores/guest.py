"""A guest that can be saved and restored with its RAM. It needs no KVM, and reaches no network."""

import json
import os
import re
import shutil
import socket
import subprocess
from pathlib import Path
from queue import SimpleQueue
from threading import Thread

PORT = 7400
PATIENCE_S = 150
INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /memory
mount -t proc proc /proc; mount -t sysfs sysfs /sys; mount -t devtmpfs dev /dev; mount -t tmpfs memory /memory
for module in failover net_failover virtio_net ptp_vmclock; do insmod /$module.ko; done
ip link set lo up; ip link set eth0 up; ip addr add 10.0.2.15/24 dev eth0
exec < /dev/ttyS1 > /dev/ttyS1 2>&1
stty -echo -opost
echo booted
while read -r line; do eval "$line"; echo "exit $?"; done
"""


def pack(backports: Path, program: Path, pool_file: Path) -> None:
    """Makes the file `initrd` in the current directory."""
    root = Path("root")
    (root / "bin").mkdir(parents=True)
    shutil.copy("/bin/busybox", root / "bin")
    subprocess.run(["strip", "-o", root / "bin/keelring", program], check=True)
    for file in pool_file, *backports.glob("*.ko"):
        shutil.copy(file, root)
    libraries = re.findall(r"\s(/\S+)", subprocess.check_output(["ldd", program], text=True))
    subprocess.run(["cp", "-L", "--parents", *libraries, root], check=True)
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)
    subprocess.run("find . | cpio --quiet -o -H newc > ../initrd", shell=True, check=True, cwd=root)


class Guest:
    """Boots `initrd`, and forwards a port on loopback to the guest's `PORT`."""

    def __init__(self, backports: Path, port: int, has_vmclock: bool) -> None:
        qemu = backports / "qemu"
        libraries = [str(qemu / folder / "x86_64-linux-gnu") for folder in ("lib", "usr/lib")]
        env = os.environ | {"LD_LIBRARY_PATH": ":".join(libraries), "QEMU_MODULE_DIR": libraries[1] + "/qemu"}
        subprocess.run([qemu / "usr/bin/qemu-img", *"create -q -f qcow2 snapshots 1M".split()], check=True, env=env)
        (serial, its_serial), (monitor, its_monitor) = socket.socketpair(), socket.socketpair()
        flags = f"""-accel tcg -m 256M -nodefaults -display none -no-reboot {"-device vmclock" * has_vmclock}
            -netdev user,id=net,restrict=on,hostfwd=tcp:127.0.0.1:{port}-:{PORT}
            -device virtio-net-pci,netdev=net,romfile= -drive if=none,format=qcow2,file=snapshots
            -chardev socket,id=serial,fd={its_serial.fileno()} -serial file:console -serial chardev:serial
            -chardev socket,id=monitor,fd={its_monitor.fileno()} -mon monitor,mode=control -initrd initrd"""
        with its_serial, its_monitor:
            self.process = subprocess.Popen(
                [
                    qemu / "usr/bin/qemu-system-x86_64",
                    *flags.split(),
                    *("-L", qemu / "usr/share/qemu", "-L", qemu / "usr/share/seabios"),
                    *("-kernel", backports / "vmlinuz"),
                    *("-append", "console=ttyS0 quiet panic=-1 mitigations=off no_timer_check"),
                ],
                pass_fds=[its_serial.fileno(), its_monitor.fileno()],
                env=env,
            )
        monitor.settimeout(PATIENCE_S)
        self.input = serial.makefile("w")
        self.lines: SimpleQueue[str] = SimpleQueue()
        Thread(target=self._listen, args=[serial], daemon=True).start()
        self.answers, self.orders = monitor.makefile("r"), monitor.makefile("w")

    def until_booted(self) -> None:
        self._ask("qmp_capabilities", {})
        self.until("booted")

    def run(self, line: str) -> None:
        """Starts a command in the guest. The guest says `exit` and the code when that has ended."""
        print(line, file=self.input, flush=True)

    def until(self, pattern: str) -> str:
        """Gives what the guest says, up to a line that begins with the pattern."""
        said = ""
        while line := self.lines.get(timeout=PATIENCE_S):
            said += line
            if re.match(pattern, line):
                return said
        raise RuntimeError(f"the guest has ended: {said}{Path('console').read_text()}")

    def order(self, line: str) -> None:
        """Runs a command of QEMU's monitor, such as `savevm NAME`."""
        if complaint := self._ask("human-monitor-command", {"command-line": line}):
            raise RuntimeError(f"{line}: {complaint}")

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

    def _listen(self, serial: socket.socket) -> None:
        """A node whose log nobody read would stop when the serial port's buffers are full."""
        for line in serial.makefile("r"):
            self.lines.put(line)
        self.lines.put("")

    def _ask(self, name: str, arguments: dict[str, str]) -> object:
        print(json.dumps({"execute": name, "arguments": arguments}), file=self.orders, flush=True)
        while "return" not in (answer := json.loads(self.answers.readline())):
            if "error" in answer:
                raise RuntimeError(answer)
        return answer["return"]
