"""A stand-in for Kubernetes: each pod has its own network, host name, IPC and volumes, and the image's user."""

import os
import re
import shutil
import subprocess
import uuid
from pathlib import Path
from typing import Any

NAMESPACE = "default"
DOCKERFILE = Path("packaging/container/Dockerfile").read_text()
SCRATCH = Path("/var/lib/scratch")


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def prepare(command: str) -> None:
    """Makes the network, and an /etc and a /var/lib that only these namespaces see."""
    assert os.getpid() == 1, "start this with testing/pods/run"
    shell(f"""
        mount -t tmpfs none /var/lib; mkdir {SCRATCH}; cd {SCRATCH}; mkdir bin upper work
        mount -t overlay -o lowerdir=/etc,upperdir=upper,workdir=work none /etc
        rm -f /etc/machine-id /etc/hosts; echo 127.0.0.1 localhost > /etc/hosts
        ip link set lo up; ip link add pods up type bridge; ip address add 192.0.2.1/24 dev pods
    """)
    shutil.copy(command, SCRATCH / "bin/keelring")
    os.environ["PATH"] = f"{SCRATCH}/bin:/usr/sbin:/usr/bin:/sbin:/bin"


class Pod:
    def __init__(self, stateful_set: dict[str, Any], index: int, number: int) -> None:
        self.name = f"{stateful_set['metadata']['name']}-{index}"
        self.ip = f"192.0.2.{number}"
        self.spec = stateful_set["spec"]["template"]["spec"]
        [self.container] = self.spec["containers"]
        claims = stateful_set["spec"].get("volumeClaimTemplates", [])
        self.volumes = {it["metadata"]["name"]: SCRATCH / f"{it['metadata']['name']}-{self.name}" for it in claims}
        self.boot_id = SCRATCH / f"boot-{self.name}"
        self.reboot()
        with open("/etc/hosts", "a") as hosts:
            print(self.ip, f"{self.name}.{stateful_set['spec']['serviceName']}.{NAMESPACE}.svc", file=hosts)

    def reboot(self) -> None:
        """Empties the volumes of a deleted pod, as if they were in its machine's memory."""
        self.boot_id.write_text(f"{uuid.uuid4()}\n")
        for volume in self.volumes.values():
            shell(f"rm -rf {volume}; mkdir -m 777 {volume}")

    def create(self, secret: dict[str, str]) -> None:
        self.env = {"PATH": os.environ["PATH"], "HOSTNAME": self.name}
        self.env.update(re.findall(r"ENV (\w+)=(.*)", DOCKERFILE))
        fields = {"metadata.name": self.name, "metadata.namespace": NAMESPACE}
        for entry in self.container["env"]:
            match entry:
                case {"value": value}:
                    self.env[entry["name"]] = self.expand(value)
                case {"valueFrom": {"fieldRef": {"fieldPath": path}}}:
                    self.env[entry["name"]] = fields[path]
                case {"valueFrom": {"secretKeyRef": {"key": key}}}:
                    self.env[entry["name"]] = secret[key]

        line = ["unshare", "--net", "--uts", "--ipc", "--mount", "sh", "-c", "echo; exec sleep inf"]
        self.sandbox = subprocess.Popen(line, stdout=subprocess.PIPE)
        assert self.sandbox.stdout and self.sandbox.stdout.readline()
        pid = self.sandbox.pid
        self.enter = f"nsenter --target {pid} --net --uts --ipc --mount"
        shell(f"""
            ip link add pod{pid} up master pods type veth peer name eth0 netns {pid}
            {self.enter} sh -ec 'hostname {self.name}; ip link set lo up; ip address add {self.ip}/24 dev eth0
                echo 1 > /proc/sys/net/ipv4/conf/eth0/arp_notify; ip link set eth0 up
                mount --bind {self.boot_id} /proc/sys/kernel/random/boot_id'
        """)
        secrets = [volume["name"] for volume in self.spec["volumes"] if "secret" in volume]
        for mount in self.container["volumeMounts"]:
            path = mount["mountPath"]
            shell(f"mkdir -p {path}; {self.enter} mount -t tmpfs -o mode=777 none {path}")
            if volume := self.volumes.get(mount["name"]):
                shell(f"{self.enter} mount --bind {volume} {path}")
            if mount["name"] in secrets:
                for key, text in secret.items():
                    Path(f"/proc/{pid}/root{path}/{key}").write_text(text)
                shell(f"{self.enter} mount -o remount,ro {path}")
        self.start()

    def start(self) -> None:
        line = self.inside("keelring", *map(self.expand, self.container["args"]))
        self.process = subprocess.Popen(line, env=self.env)

    def delete(self) -> None:
        self.process.terminate()
        self.process.wait(30)
        for process in (self.process, self.sandbox):
            process.kill()
            process.wait()

    def expand(self, text: str) -> str:
        return re.sub(r"\$\((\w+)\)", lambda found: self.env[found[1]], text)

    def inside(self, *line: str) -> list[str]:
        [(user, group)] = re.findall(r"USER (\d+):(\d+)", DOCKERFILE)
        drop = f"setpriv --reuid {user} --regid {group} --clear-groups --no-new-privs --bounding-set -all"
        return [*self.enter.split(), *drop.split(), *line]

    def run(self, *line: str) -> bool:
        outcome = subprocess.run(self.inside(*line), env=self.env, capture_output=True, text=True, timeout=60)
        print(f"{self.name}: {(outcome.stdout + outcome.stderr).strip()}", flush=True)
        return outcome.returncode == 0

    def is_ready(self) -> bool:
        return self.run(*self.container["readinessProbe"]["exec"]["command"])

    def is_alive(self) -> bool:
        return self.run(*self.container["livenessProbe"]["exec"]["command"])
