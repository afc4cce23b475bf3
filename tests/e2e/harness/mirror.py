"""A mirror's directory, and nginx with TLS in front of it."""
import json

from .network import repeat_option
from .ports import find_free_address
from .processes import RANKCAST, run_command, wait_until


def create_certificate(directory):
    """Returns the path of a self-signed certificate. Its key has the suffix .key."""
    path = directory / "mirror.crt"
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                "-subj", "/CN=mirror", "-addext", "subjectAltName=IP:127.0.0.1,DNS:localhost", "-out", path,
                "-keyout", path.with_suffix(".key"))
    return path


class Mirror:
    """Consoles need `certificate_path` in SSL_CERT_FILE."""

    def __init__(self, network, certificate_path):
        self.network = network
        self.certificate_path = certificate_path
        self.directory = network.make_path("mirror")

    def start_server(self, directives="", listen=None, namespace=None):
        """Sets `address`, which is the URL. The directives of nginx apply to the mirror's location."""
        listen = listen or find_free_address()
        stem = self.network.make_path("nginx")
        self.log_path, pid_path, configuration_path = map(stem.with_suffix, (".log", ".pid", ".conf"))
        temporary_paths = "".join(f"{module}_temp_path {stem}.{module};"
                                  for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        configuration_path.write_text(f"""
            daemon off; master_process off; pid {pid_path}; events {{ worker_connections 1000; }}
            http {{
              access_log {self.log_path}; {temporary_paths}
              ssl_certificate {self.certificate_path};
              ssl_certificate_key {self.certificate_path.with_suffix(".key")};
              ssl_protocols TLSv1.2 TLSv1.3;
              server {{ listen {listen} ssl; location /games/ {{ alias {self.directory}/; {directives} }} }}
            }}""")
        self.server = self.network.start_process("nginx", "-e", "stderr", "-c", configuration_path,
                                                 namespace=namespace)
        wait_until(lambda: pid_path.exists() or not self.server.is_running(), "nginx to listen")
        assert self.server.is_running(), self.server.read_stderr()
        self.address = f"https://{listen}/games"
        return self

    def make_sync_command(self, *arguments, origins=None):
        keys = self.network.keys
        return [RANKCAST, "mirror", self.directory, *arguments,
                *repeat_option("--origin", origins or self.network.origins), "--trust", keys.public_key,
                "--network-key", keys.network_key, "--json"]

    def run_sync(self, *arguments, expected_code=0, command_prefix=()):
        """Returns the JSON report."""
        return json.loads(run_command(*command_prefix, *self.make_sync_command(*arguments),
                                      expected_code=expected_code).stdout)

    def list_files(self):
        return sorted(path for path in self.directory.rglob("*") if path.is_file())

    def read_all_bytes(self):
        """Returns the paths and the contents of all files."""
        return b"".join(bytes(path.relative_to(self.directory)) + path.read_bytes()
                        for path in self.list_files())
