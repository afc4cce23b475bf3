"""The keys of a restricted prefix, and a console with a token."""
import json

from .network import repeat_option
from .processes import run_rankcast


class Restriction:
    """It can replace Keys for a publish or a fetch."""

    def __init__(self, network, prefix):
        self.network = network
        self.prefix = prefix
        self.network_key = network.keys.network_key
        directory = network.make_path("keys")
        run_rankcast("keygen", directory, "--restrict", prefix, "--network-key", self.network_key)
        self.private_key = directory / "publisher.key"
        self.public_key = directory / "publisher.pub"
        self.issuer_key = directory / "issuer.key"
        self.trust_arguments = ["--trust", self.public_key]

    def change_name(self, *arguments, **options):
        return run_rankcast(*arguments, *repeat_option("--origin", self.network.origins), "--key",
                            self.private_key, "--network-key", self.network_key, **options)

    def publish_content(self, content, *arguments):
        """Returns the content ID."""
        publish = self.network.start_publish(content, *arguments, keys=self)
        publish.wait_for_exit()
        return bytes.fromhex(json.loads(publish.read_stdout())["content_id"])


class Console:
    def __init__(self, restriction, prefix=None, lifetime_s=3600):
        self.restriction = restriction
        self.key_path = restriction.network.make_path("console-key")
        self.token_path = restriction.network.make_path("token")
        self.public_key = run_rankcast("token", "keygen", self.key_path).stdout
        self.arguments = ["--token", self.token_path, "--console-key", self.key_path]
        self.renew_token(prefix, lifetime_s)

    def renew_token(self, prefix=None, lifetime_s=3600):
        new_path = self.token_path.with_suffix(".new")
        new_path.write_text(run_rankcast(
            "token", "issue", prefix or self.restriction.prefix, "--issuer-key", self.restriction.issuer_key,
            "--console", self.public_key, "--lifetime", lifetime_s).stdout)
        new_path.replace(self.token_path)
