"""A client is fenced if it has been replaced, and only then."""
import pytest

from harness import NEEDS_ROOT
from relay import Relay
from sums import untagged
from test_clients_sites import ADD, connect, sites  # noqa: F401
from test_sites import site, start_sites  # noqa: F401
from tidecast import Fenced, InDoubt


@NEEDS_ROOT
def test_a_replaced_client_is_fenced_after_a_switch(sites):  # noqa: F811
    live, _, _, servers = sites
    with connect(servers, "desk") as client, connect(servers, "desk") as replacement:
        client.write(ADD)
        assert replacement.last_request() == 1
        replacement.forget()
        site(live, "switch")
        with pytest.raises((Fenced, InDoubt), match="FENCED"):  # The old connection may have had it.
            client.write(ADD)
        with pytest.raises(Fenced):
            client.write(ADD)


def test_a_lost_claim_fences_nobody_through_a_restart_of_all_voters(lab):
    lost = []
    lab.client().declare("n INT")

    def lose_first_claim(link, data):
        words = untagged(data).split(b"\r\n")[2::2]
        if lost or words[:3] != [b"CLAIM", b"desk", b"0"] or words[4] == b"%d" % (2**53 - 1):
            return data
        for number in range(3):
            lost.append(lab.client().call("PUT", "other", number))
        lab.converge(lost[-1])
        for verb in ("kill", "start"):
            lab.run(verb, "voters")
        link.cut()

    with Relay(lab.node(lab.primary())["port"]) as relay, connect([relay.address], "desk") as client:
        relay.on_request = lose_first_claim
        [outcome] = client.write_all([ADD])
    assert lost
    assert outcome
