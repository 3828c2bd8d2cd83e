"""`status` must name a node that answers, but is missing from every backup.

The repository moves to another directory, and one agent is not restarted.

Expected failure: status is clean: expected False, got True
"""

from support.checks import check_equal, poll_condition, run_test
from support.cluster import start_cluster
from support.commands import replace_text


def main() -> None:
    with start_cluster(node_count=3) as cluster:
        cluster.take_backup()
        replace_text(cluster.configuration_file, "/repository", "/new-repository")
        cluster.restart_processes("agent1", "agent2", "manager1")
        for key in range(3):
            cluster.write_rows("shop.orders", [key])
            assert cluster.run_command("backup")["missing_nodes"]
        check_equal(
            "status is clean", False, poll_condition(lambda: cluster.run_unchecked("status")["healthy"], 120, 5)
        )


run_test(main)
