"""After a backup whose root manifest is lost has expired, `cleanup` must succeed.

Expected failure: exit code of cleanup: expected 0, got 1
"""

from support.checks import check_equal, run_test
from support.cluster import start_cluster


def main() -> None:
    with start_cluster() as cluster:
        backup_id = cluster.take_backup()
        cluster.wait_for_new_point()
        manifest_paths = list(cluster.directory.parent.glob(f"repository/backups/{backup_id}/root-*"))
        assert manifest_paths, f"backup {backup_id} has no root manifest"
        for path in manifest_paths:
            path.unlink()
        cluster.take_backup()
        cluster.run_command("expire", backup_id, "--yes")
        check_equal("exit code of cleanup", 0, cluster.run_unchecked("cleanup", "--full")["exit_code"])


run_test(main)
