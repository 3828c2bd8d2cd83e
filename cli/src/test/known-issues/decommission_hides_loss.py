"""The loss of a sole replica's files must be reported even if that node is decommissioned before the next backup.

Expected failure: data_lost after the next backup: expected True, got False
"""

import shutil
import signal

from support.checks import check_equal, run_test, wait_until
from support.cluster import start_cluster


def main() -> None:
    with start_cluster("--cms", "1", node_count=2, settings=["transfer_hints_on_decommission=false"]) as cluster:
        cluster.create_keyspace("single")
        cluster.create_table("single.orders")
        cluster.run_nodetool(2, "flush", "single")
        cluster.take_backup()
        cluster.stop_process("node2")
        for directory in list(cluster.directory.glob("node2/**/single/orders-*")):
            shutil.rmtree(directory)
        cluster.run_local("start")
        wait_until(lambda: "data_lost" in cluster.list_problem_codes(), "data_lost")
        cluster.run_nodetool(2, "decommission", "--force")
        for process_name in ("agent2", "node2"):
            cluster.stop_process(process_name, signal.SIGKILL)
        cluster.take_backup()
        check_equal("data_lost after the next backup", True, "data_lost" in cluster.list_problem_codes())


run_test(main)
