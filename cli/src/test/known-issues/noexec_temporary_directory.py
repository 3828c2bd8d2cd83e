"""An agent must start although its temporary directory is mounted noexec.

Expected failure: the agent exits with UnsatisfiedLinkError: expected False, got True
"""

import subprocess
from pathlib import Path

from support.checks import check_equal, run_test
from support.cluster import start_cluster
from support.mounts import mount_tmpfs


def main() -> None:
    with mount_tmpfs("noexec,size=64m") as directory, start_cluster() as cluster:
        java, *arguments = Path(f"/proc/{cluster.find_pid('agent1')}/cmdline").read_text().rstrip("\0").split("\0")
        cluster.stop_process("agent1")
        try:
            result = subprocess.run(
                [java, f"-Djava.io.tmpdir={directory}", *arguments], capture_output=True, timeout=120
            )
            output = result.stdout + result.stderr
        except subprocess.TimeoutExpired:
            output = b""
        check_equal("the agent exits with UnsatisfiedLinkError", False, b"UnsatisfiedLinkError" in output)


run_test(main)
