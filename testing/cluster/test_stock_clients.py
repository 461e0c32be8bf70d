"""What stock Redis clients need of a node, beyond the data commands."""
import socket

import pytest
import redis

from harness import eventually
from resp_client import ReplyError, ticketed


def client_id(pool):
    try:
        return pool.client_id()
    except redis.ConnectionError:  # The pool lent the connection out just before the node closed it.
        return None


def test_a_stock_pool_writes_again_once_its_node_is_primary(lab):
    never = redis.retry.Retry(redis.backoff.NoBackoff(), 0)
    pool = redis.Redis("127.0.0.1", lab.node(1)["port"], retry=never)
    with pytest.raises(redis.ResponseError, match="NOTPRIMARY"):
        pool.execute_command(*ticketed(pool, "PUT", "k", "refused"))
    refused = pool.client_id()
    eventually(lambda: lab.client().call("HANDOVER", 1) == 1)
    eventually(lambda: lab.client(1).call("PUT", "other", "v"))
    with pytest.raises(redis.ResponseError, match="NOTPRIMARY"):
        pool.execute_command(*ticketed(pool, "PUT", "k", "refused"))
    assert eventually(lambda: client_id(pool)) != refused
    assert lab.read(5, "k", after=pool.execute_command(*ticketed(pool, "PUT", "k", "taken")))[1] == b"taken"


def test_an_integer_is_read_from_state_no_older_than_a_number(lab):
    lab.client().declare("n INT", "none INT")
    number, replica = lab.client().call("PUTINT", "n", 250), lab.client(5, patience=10)
    assert replica.call("READINTAFTER", number, "n", 0, "none", 0) == [number, 250, None]
    replica.call("PATIENCE", 0)
    with pytest.raises(ReplyError, match="BEHIND|STALE"):
        replica.call("READINTAFTER", number + 1, "n", 0)


def test_select_keeps_its_place_in_a_transaction(lab):
    """StackExchange.Redis queues one after each command that it does not know."""
    def transact(*commands):
        assert client.call("MULTI") == "OK"
        assert [client.call(*command.split()) for command in commands] == ["QUEUED"] * len(commands)
        return client.call("EXEC")

    client = lab.client()
    client.call("PATIENCE", 10_000_000)
    assert transact("PUT a 1", "SELECT 0", "PUT b 2", "SELECT 0") == [1, "OK", 1, "OK"]
    assert transact("SELECT 0", "READ a", "SELECT 0", "READ b") == ["OK", [1, b"1"], "OK", [1, b"2"]]
    assert transact("SELECT 0") == ["OK"]
    with pytest.raises(ReplyError, match="GUARD 1 exists"):
        transact("PUT a 3", "SELECT 0", "WRITE ABSENT b", "SELECT 0")
    assert transact("PUT a 3", "PUT b 4") == [2, 2]


def test_the_replication_section_names_roles_as_redis_does(lab):
    """Valkey GLIDE connects only if it finds one master."""
    stock = [redis.Redis("127.0.0.1", lab.node(node)["port"]) for node in (0, 1, 5)]
    assert [node.info("replication")["role"] for node in stock] == ["master", "slave", "slave"]
    assert [node.info()["role"] for node in stock] == ["primary", "standby", "replica"]


def test_a_library_may_name_itself_before_its_login(start_lab, tmp_path):
    passwords, password = tmp_path / "passwords", "ab" * 24
    passwords.touch(0o600)
    passwords.write_text(f"desk write {password}\n")
    lab = start_lab(4, settings={"clients.passwords_file": passwords})
    with socket.create_connection(("127.0.0.1", lab.node(lab.primary())["port"]), timeout=60) as link:
        link.sendall(f"CLIENT SETINFO lib-name node-redis\nCLIENT RAW\nCLIENT ID\nAUTH desk {password}\n"
                     'PATIENCE 3000000\nCLAIM desk\nWRITE ONCE desk 1 CLAIM 1 PUT n "\\xfa"\n'
                     "READ n\nQUIT\n".encode())
        named, raw, refused, *_, read, _ = link.makefile("rb").read().splitlines()
    assert named == raw == b"+OK" and refused.startswith(b"-NOAUTH") and read == b"\xfa"
