"""`status` must stop reporting certificate_expiring once the processes have loaded renewed files, which takes a minute.

Expected failure: certificate_expiring ends: expected True, got False
"""

import time

from support.checks import check_equal, poll_condition, run_test, wait_until
from support.cluster import start_cluster


def main() -> None:
    with start_cluster() as cluster:

        def has_warning() -> bool:
            return "certificate_expiring" in cluster.list_problem_codes()

        cluster.run_command("certificate", "renew", "--validity", "10d")
        cluster.restart_processes("agent1", "manager1")
        wait_until(has_warning, "certificate_expiring")
        cluster.take_backup()
        cluster.run_command("certificate", "renew")
        time.sleep(80)
        check_equal("certificate_expiring ends", True, not poll_condition(has_warning, 30))


run_test(main)
