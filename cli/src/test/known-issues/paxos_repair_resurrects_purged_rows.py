"""A backup must not commit a Paxos proposal whose row was deleted, and whose tombstone is purged.

Expected failure: the live table has deleted rows: expected False, got True
"""

import time

from support.checks import check_equal, run_test
from support.cluster import start_cluster
from support.paxos import create_uncommitted_proposals


def main() -> None:
    with start_cluster() as cluster:
        keys = ", ".join(map(str, create_uncommitted_proposals(cluster)))
        query = f"SELECT k FROM shop.locks WHERE k IN ({keys})"
        cluster.execute_cql(f"DELETE FROM shop.locks WHERE k IN ({keys})")
        cluster.run_nodetool(1, "flush", "shop")
        # A tombstone can be purged from the second after its creation.
        time.sleep(2)
        cluster.run_nodetool(1, "compact", "shop")
        assert not cluster.execute_cql(query)
        cluster.run_unchecked("backup")
        check_equal("the live table has deleted rows", False, bool(cluster.execute_cql(query)))


run_test(main)
