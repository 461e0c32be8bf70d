"""TLS while a program exits. openssl_use_test.cpp has the threads and the forks."""
from harness import eventually, run
from test_bindings import WITH_LIBRARY, build_c
from test_clients import SECRETS, SECURED, files, port  # noqa: F401


def test_a_tls_call_may_come_during_exit(lab, tmp_path, files, port):  # noqa: F811
    eventually(lambda: lab.primary() == SECURED)
    result = run(*build_c(tmp_path, "tls_at_exit"), f"127.0.0.1:{port}", "desk", SECRETS["desk"],
                 files["tls_certificate"], env=WITH_LIBRARY)
    assert result.stdout == "claimed\n" * 2
