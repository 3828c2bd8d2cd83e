"""A dropped table must restore although the type of its key gained a duration field while in use.

Expected failure: the restore is refused: expected False, got True
"""

from support.checks import check_equal, run_test
from support.cluster import start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.execute_cql("CREATE TYPE shop.slot (hour int)")
        cluster.execute_cql("CREATE TABLE shop.visits (k int, c frozen<slot>, PRIMARY KEY (k, c))")
        cluster.execute_cql("ALTER TYPE shop.slot ADD length duration")
        backup_id = cluster.take_backup()
        cluster.execute_cql("DROP TABLE shop.visits")
        restore = cluster.run_unchecked("restore", backup_id, "--include", "shop.visits")
        check_equal("the restore is refused", False, restore["reason_code"] == "restore_refused")


run_test(main)
