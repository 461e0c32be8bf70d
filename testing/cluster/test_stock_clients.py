"""What stock Redis clients need of a node, beyond the data commands."""
import pytest
import redis

from harness import eventually


def client_id(pool):
    try:
        return pool.client_id()
    except redis.ConnectionError:  # The pool lent the connection out just before the node closed it.
        return None


def test_a_stock_pool_writes_again_once_its_node_is_primary(lab):
    never = redis.retry.Retry(redis.backoff.NoBackoff(), 0)
    pool = redis.Redis("127.0.0.1", lab.node(1)["port"], retry=never)
    with pytest.raises(redis.ResponseError, match="NOTPRIMARY"):
        pool.execute_command("PUT", "k", "refused")
    refused = pool.client_id()
    eventually(lambda: lab.client().call("HANDOVER", 1) == 1)
    eventually(lambda: lab.client(1).call("PUT", "other", "v"))
    with pytest.raises(redis.ResponseError, match="NOTPRIMARY"):
        pool.execute_command("PUT", "k", "refused")
    assert eventually(lambda: client_id(pool)) != refused
    assert lab.read(5, "k", after=pool.execute_command("PUT", "k", "taken"))[1] == b"taken"
