"""A small ext4 disk whose block device can be rolled back."""

import shutil
import subprocess

from _pool import Pool


class Disk:
    def __init__(self, pool: Pool, name: str) -> None:
        self.folder, self.image, self.snapshot = (pool.dir / (name + end) for end in ("", ".image", ".snapshot"))
        self.folder.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-I", "256", self.image, "64M"], check=True)
        self.mount()
        self.folder.chmod(0o700)
        (self.folder / "lost+found").rmdir()
        pool.mounts.append(self.folder)

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.image, self.folder], check=True)

    def save(self) -> None:
        subprocess.run(["sync", "--file-system", self.folder], check=True)
        shutil.copyfile(self.image, self.snapshot)

    def roll_back(self) -> None:
        subprocess.run(["umount", self.folder], check=True)
        shutil.copyfile(self.snapshot, self.image)
        self.mount()
