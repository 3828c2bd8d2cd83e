"""A restore must accept a chunked response to a range request, and must not take a short one for damage.

Expected failure: restore with chunked responses: expected 'completed', got 'failed'
Expected failure: backup after short responses: expected 'restorable', got 'damaged'
"""

from support.checks import check_equal, run_test
from support.store import ProxyRequest, start_proxied_cluster


def send_chunked_response(request: ProxyRequest) -> bool:
    if request.is_pack_read():
        request.write_response(*request.forward_request(), is_chunked=True)
    return request.is_pack_read()


def send_short_response(request: ProxyRequest) -> bool:
    if request.is_pack_read():
        status_code, headers, body = request.forward_request()
        request.write_response(status_code, headers, body[: len(body) // 2])
    return request.is_pack_read()


def main() -> None:
    with start_proxied_cluster() as (cluster, proxy):
        cluster.write_rows("shop.orders", range(200), 10_000)
        cluster.run_nodetool(1, "flush", "shop")
        backup_id = cluster.take_backup()
        proxy.rule = send_chunked_response
        restore = cluster.run_unchecked("restore", backup_id, "--rename", "shop=chunked")
        check_equal("restore with chunked responses", "completed", restore["status"])
        proxy.rule = send_short_response
        cluster.run_unchecked("restore", backup_id, "--rename", "shop=short")
        proxy.rule = None
        check_equal("backup after short responses", "restorable", cluster.run_unchecked("show", backup_id)["status"])


run_test(main)
