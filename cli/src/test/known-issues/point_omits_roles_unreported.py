"""A restorable recovery point must restore with --roles, also if a node has more than 8 MiB of system_auth.

Expected failure: a restorable point is refused with --roles: expected False, got True
"""

import os

from support.checks import check_equal, log_message, run_test
from support.cluster import AUTHORIZATION_SETTINGS, start_cluster


def main() -> None:
    with start_cluster("--heap", "1g", settings=AUTHORIZATION_SETTINGS) as cluster:
        # Long random names reach the limit with few statements, also after compression.
        for _ in range(400):
            cluster.execute_cql(f"CREATE ROLE r{os.urandom(25_000).hex()}")
        cluster.wait_for_bases(1)
        point = cluster.run_unchecked("show", cluster.wait_for_new_point())
        plan = cluster.run_unchecked("restore", point["id"], "--rename", "shop=copy", "--roles", "--dry-run")
        log_message(plan["problems"])
        is_refused = "--allow-incomplete" in str(plan["problems"])
        check_equal("a restorable point is refused with --roles", False, point["status"] == "restorable" and is_refused)


run_test(main)
