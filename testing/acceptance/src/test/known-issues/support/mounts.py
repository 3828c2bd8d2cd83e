"""Mounts in a private namespace, which the kernel removes with its last process. Needs root."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from support.commands import create_temporary_directory


@contextlib.contextmanager
def mount_tmpfs(options: str) -> Iterator[Path]:
    """Yield a mount point that only the calling thread and the processes that it starts later can see."""
    os.unshare(os.CLONE_NEWNS)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with create_temporary_directory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
        try:
            yield directory
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)
