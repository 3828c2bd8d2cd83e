"""The undo_command of a completed `--replace` must restore what was replaced, also if one table was unfinished.

Expected failure: rows of shop.other after the undo: expected 200, got 100
"""

from support.checks import check_equal, run_test
from support.cluster import start_cluster
from support.restores import create_unfinished_table, take_large_backup


def main() -> None:
    with start_cluster() as cluster:
        cluster.create_table("shop.other")
        backup_id = take_large_backup(cluster)
        cluster.execute_cql("DROP TABLE shop.orders")
        create_unfinished_table(cluster, backup_id)
        cluster.write_rows("shop.other", range(100, 200))
        undo_command = cluster.run_command("restore", backup_id, "--replace", "--yes")["undo_command"]
        undo = cluster.run_unchecked(*undo_command.split()[1:], "--yes")
        assert undo["exit_code"] == 0 or "--allow-incomplete" in undo["reason"], undo
        check_equal("rows of shop.other after the undo", 200, len(cluster.execute_cql("SELECT k FROM shop.other")))


run_test(main)
