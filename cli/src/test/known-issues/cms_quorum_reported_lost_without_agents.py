"""With every agent stopped and Cassandra running, the metrics must not report a lost CMS quorum.

Expected failure: cms_quorum is 0: expected False, got True
"""

import re

from support.checks import check_equal, poll_condition, run_test
from support.cluster import start_cluster


def main() -> None:
    with start_cluster() as cluster:

        def is_quorum_reported_lost() -> bool:
            return bool(re.search(r"(?m)^schemafence_cms_quorum 0", cluster.send_request("GET", "/metrics")[1]))

        cluster.take_backup()
        cluster.stop_process("agent1")
        # This statement needs a quorum of the CMS.
        cluster.create_keyspace("web")
        check_equal("cms_quorum is 0", False, poll_condition(is_quorum_reported_lost, 90))


run_test(main)
