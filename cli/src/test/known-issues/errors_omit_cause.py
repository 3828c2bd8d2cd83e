"""The refusal to restore a table that was dropped one backup ago must name the backup that has it.

Expected failure: the reason names the earlier backup: expected True, got False
"""

from support.checks import check_equal, run_test
from support.cluster import start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.create_table("shop.other")
        backup_id = cluster.take_backup()
        cluster.execute_cql("DROP TABLE shop.orders")
        cluster.take_backup()
        result = cluster.run_unchecked("restore", "latest", "--include", "shop.orders", "--dry-run")
        if result["exit_code"] != 0:
            assert "matches no table" in str(result["problems"]), result
            check_equal("the reason names the earlier backup", True, backup_id in str(result["problems"]))


run_test(main)
