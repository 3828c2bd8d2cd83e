"""DROP TABLE of an Accord table must not wait for the sync point of a backup.

accord.durability_txnid_lag is raised from 5 s, so that the wait exceeds the delays of a loaded machine.

Expected failure: DROP TABLE times out: expected False, got True
"""

from cassandra import OperationTimedOut

from support.checks import check_equal, run_test, wait_until
from support.cluster import start_cluster


def main() -> None:
    with start_cluster("--heap", "1g", settings=["accord={enabled: true, durability_txnid_lag: 120s}"]) as cluster:
        cluster.execute_cql(
            "CREATE TABLE shop.accounts (k bigint PRIMARY KEY, v blob) WITH transactional_mode = 'full'"
        )
        cluster.write_rows("shop.accounts", range(5))
        cluster.call_api("POST", "backups", {})
        wait_until(lambda: "Requesting durability [schemafence" in cluster.read_log("node1"), "the backup's sync point")
        has_timed_out = False
        try:
            cluster.session.execute("DROP TABLE shop.accounts", timeout=30)
        except OperationTimedOut:
            has_timed_out = True
        check_equal("DROP TABLE times out", False, has_timed_out)


run_test(main)
