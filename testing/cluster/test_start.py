"""A node whose start fails."""
import socket
from contextlib import ExitStack

from harness import NEEDS_ROOT, TIDECAST, sock_diag, tidecast

IN_A_NAMESPACE = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", TIDECAST)


@NEEDS_ROOT
def test_a_taken_metrics_port_ends_the_node_while_clients_wait(tmp_path):
    tidecast("keygen", tmp_path / "key")
    for _ in range(40):  # The clients' questions race with the failure.
        with socket.create_server(("127.0.0.1", 0)) as port, sock_diag() as diag, ExitStack() as clients:
            for _ in range(8):
                clients.enter_context(socket.create_connection(port.getsockname())).sendall(b"INFO\n")
            (tmp_path / "node.toml").write_text(f"""
                node = 5
                interface = "lo"
                key_file = "{tmp_path}/key"
                table = "{tmp_path}/table"
                memory = "1MiB"
                retransmit_buffer = "4MiB"
                clients.listen_fd = {port.fileno()}
                machine.never_held = true
                clients.trust_local_users = true
                clients.sock_diag_fd = {diag.fileno()}
                catchup.listen = "127.0.0.1:7500"
                metrics.listen = "127.0.0.1:7500"
                """)
            ended = tidecast("serve", "--config", tmp_path / "node.toml", program=IN_A_NAMESPACE,
                             pass_fds=[port.fileno(), diag.fileno()], check=False, timeout=20)
            assert ended.returncode == 1 and "7500: Address already in use" in ended.stderr
