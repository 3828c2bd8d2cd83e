"""A backup that a manager confirms after its restart on a bare mount point must exist once the mount is back.

A symbolic link stands for the mount.

Expected failure: the confirmed backup is listed: expected True, got False
"""

from support.checks import check_equal, run_test
from support.cluster import start_cluster
from support.commands import create_temporary_directory


def main() -> None:
    with create_temporary_directory() as directory:

        def mount_directory(name: str) -> None:
            (directory / name).mkdir(exist_ok=True)
            (directory / "link").symlink_to(name)
            (directory / "link").replace(directory / "mount")

        mount_directory("shared")
        with start_cluster(repository=f"file://{directory}/mount/repository") as cluster:
            cluster.take_backup()
            cluster.stop_process("manager1")
            mount_directory("bare")
            cluster.run_local("start")
            backup = cluster.run_unchecked("backup")
            mount_directory("shared")
            if backup["status"] == "restorable":
                check_equal("the confirmed backup is listed", True, backup["id"] in str(cluster.run_unchecked("list")))


run_test(main)
