"""redis-py 5 and later, which Debian 12 lacks. Put one on PYTHONPATH, and give this file to pytest."""
import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
import redis.asyncio
from redis.backoff import NoBackoff
from redis.retry import Retry

from resp_client import ticketed
from test_clients_network import on_next_number, relay, relayed  # noqa: F401

pytestmark = pytest.mark.parametrize("protocol", [2, 3])
RESENDS = {"retry": Retry(NoBackoff(), 3), "retry_on_error": [redis.ConnectionError]}


def pooled(relay, **options):  # noqa: F811
    pool = redis.BlockingConnectionPool.from_url(f"redis://{relay.address}", max_connections=4, **options)
    return redis.Redis(connection_pool=pool)


def test_no_connection_of_a_pool_gets_a_plain_write_through(relayed, relay, protocol):  # noqa: F811
    client = pooled(relay, protocol=protocol, **RESENDS)

    def write(number):
        source = client.pipeline(transaction=number % 3 == 1) if number % 3 else client
        with pytest.raises(redis.ResponseError, match="ONCE or a ticket"):
            source.execute_command("PUT", "k", "v").execute()

    async def write_async():
        async with redis.asyncio.from_url(f"redis://{relay.address}", protocol=protocol) as other:
            await other.execute_command("PUT", "k", "v")

    for _ in range(2):
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(write, range(60)))
        relay.cut()
    with pytest.raises(redis.ResponseError, match="ONCE or a ticket"):
        asyncio.run(write_async())
    assert len(relay.links) > 3 and relayed.read(0, "k")[1] is None


def test_a_resent_write_with_once_is_applied_once(relayed, relay, protocol):  # noqa: F811
    relayed.client().declare("sum INT")
    words = (*relayed.client().once("desk", 1), "DEFAULTINT", "sum", 0, "ADD", "sum", 0, 250)
    client = pooled(relay, protocol=protocol, **RESENDS)
    on_next_number(relay, lambda link, _: link.cut())
    number = client.execute_command(*words)
    assert len(relay.links) == 2
    assert relayed.read(0, "sum", after=number)[1] == (250).to_bytes(8, "little")


def test_a_resent_write_with_a_ticket_is_applied_once(relayed, relay, protocol):  # noqa: F811
    client = pooled(relay, protocol=protocol, **RESENDS)
    for _ in range(2):
        before = client.execute_command(*ticketed(client, "PUT", "k", "v"))
        on_next_number(relay, lambda link, _: link.cut())
        with pytest.raises(redis.ResponseError, match="^UNKNOWN"):
            client.execute_command(*ticketed(client, "PUT", "k", "v"))
        assert client.execute_command(*ticketed(client, "PUT", "k", "v")) == before + 2


def test_an_integer_comes_as_a_number_unless_bytes_are_asked_for(relayed, relay, protocol):  # noqa: F811
    relayed.client().declare("k INT")
    read = ("READAFTER", relayed.client().call("PUTINT", "k", 250), "k")
    for options, expected in [({}, 250), ({"decode_responses": True}, 250),
                              ({"client_name": "desk+bytes"}, (250).to_bytes(8, "little"))]:
        client = pooled(relay, protocol=protocol, **options)
        client.execute_command("PATIENCE", 10_000_000)
        assert client.execute_command(*read)[1] == expected
