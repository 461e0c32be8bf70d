"""A node on a host of its own, whose interfaces the test plugs in."""
import socket
import subprocess
from contextlib import ExitStack

from harness import TIDECAST, run, sock_diag, tidecast
from resp_client import Client

SUBNETS = {"a": "192.0.2", "b": "198.51.100"}


class Host(ExitStack):
    """One replica in a network namespace of its own, with no cluster to hear."""

    def __init__(self, folder):
        super().__init__()
        # cat echoes only once it is in the new namespace.
        holder = self.spawn(["unshare", "--net", "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                            bufsize=0)
        holder.stdin.write(b"\n")
        assert holder.stdout.read(1) == b"\n"
        self.inside = ["nsenter", f"--target={holder.pid}", "--net"]
        self.config = folder / "node.toml"
        tidecast("keygen", folder / "key")
        self.settings = f"""
            node = 5
            interface = "nic_a"
            interface_b = "nic_b"
            key_file = "{folder}/key"
            table = "{folder}/table"
            memory = "1MiB"
            retransmit_buffer = "4MiB"
            machine.never_held = true
            clients.trust_local_users = true
            """

    def spawn(self, command, **options):
        process = self.enter_context(subprocess.Popen(command, **options))
        self.callback(process.kill)
        return process

    def ip(self, command):
        run(*self.inside, "ip", *command.split())

    def plug(self, network, host=1, mtu=9000):
        self.ip(f"link add nic_{network} mtu {mtu} up type veth peer name far_{network}")
        self.ip(f"address add {SUBNETS[network]}.{host}/24 dev nic_{network}")

    def serve(self, more=""):
        port = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        diag = self.enter_context(sock_diag())
        self.config.write_text(f"{self.settings}clients.listen_fd = {port.fileno()}\n"
                               f"clients.sock_diag_fd = {diag.fileno()}\n{more}")
        self.port = port.getsockname()[1]
        self.node = self.spawn([*self.inside, TIDECAST, "serve", "--config", self.config],
                               pass_fds=[port.fileno(), diag.fileno()])

    def listens_on(self, address):
        assert self.node.poll() is None
        return address in run(*self.inside, "ss", "--listening", "--tcp", "--numeric").stdout

    def info(self, field):
        with Client(self.port) as client:
            return client.info()[field]

    def check(self):
        return tidecast("serve", "--check", "--config", self.config, program=[*self.inside, TIDECAST],
                        check=False)
