"""The API must refuse a null dry_run and an empty rate limit, and HEAD /health/ready must run the check.

Expected failure: status code for a null dry_run: expected 400, got 200
Expected failure: backup count: expected 2, got 1
Expected failure: status code for an empty rate limit: expected 400, got 200
Expected failure: status code of HEAD /health/ready: expected 503, got 200
"""

from support.checks import check_equal, run_test, wait_until
from support.store import ProxyRequest, start_proxied_cluster


def deny_request(request: ProxyRequest) -> bool:
    request.deny_access()
    return True


def main() -> None:
    with start_proxied_cluster() as (cluster, proxy):
        backup_id = cluster.take_backup()
        cluster.take_backup()
        status_code, _ = cluster.send_request("POST", "/api/v1/expirations", {"ids": [backup_id], "dry_run": None})
        check_equal("status code for a null dry_run", 400, status_code)
        check_equal("backup count", 2, len(cluster.run_command("list")["items"]))
        check_equal(
            "status code for an empty rate limit", 400, cluster.send_request("PUT", "/api/v1/rate-limit", {})[0]
        )
        proxy.rule = deny_request
        wait_until(lambda: cluster.send_request("GET", "/health/ready")[0] == 503, "a failed readiness check")
        check_equal("status code of HEAD /health/ready", 503, cluster.send_request("HEAD", "/health/ready")[0])


run_test(main)
