"""The text of `verify` must say that a backup is incomplete, and not only that it is intact.

Expected failure: verify names the status: expected True, got False
"""

import subprocess

from support.checks import check_equal, run_test
from support.cluster import start_cluster
from support.commands import LAUNCHER
from support.restores import create_unfinished_table, take_large_backup


def main() -> None:
    with start_cluster() as cluster:
        cluster.create_table("shop.other")
        backup_id = take_large_backup(cluster)
        cluster.execute_cql("DROP TABLE shop.orders")
        create_unfinished_table(cluster, backup_id)
        backup = cluster.run_unchecked("backup")
        assert backup["status"] == "incomplete"
        result = subprocess.run(
            [LAUNCHER, "--config", cluster.configuration_file, "verify", "latest"], capture_output=True, text=True
        )
        assert backup["id"] in result.stdout, result
        check_equal("verify names the status", True, "incomplete" in result.stdout + result.stderr)


run_test(main)
