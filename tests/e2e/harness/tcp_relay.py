"""A TCP relay, which can also terminate TLS as a corporate proxy does."""
import asyncio
import contextlib
import ssl
import threading


def make_unverified_context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


class TcpRelay:
    """Forwards the connections to the IPv4 address `address` to `target`, on its own thread.

    With `certificate_path`, it decrypts each connection, offers only TLS 1.2, and records `server_names`.
    """

    def __init__(self, address, target, certificate_path=None):
        self.address = address
        self.server_names = set()
        self._target = target.split(":")
        self._upstream_context = server_context = None
        if certificate_path:
            self._upstream_context = make_unverified_context()
            server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            server_context.maximum_version = ssl.TLSVersion.TLSv1_2
            server_context.load_cert_chain(certificate_path)
            server_context.sni_callback = lambda _socket, name, _context: self.server_names.add(name)
        self._runner = asyncio.Runner()
        self._loop = self._runner.get_loop()
        self._server = self._runner.run(
            asyncio.start_server(self._forward_connection, *address.split(":"), ssl=server_context))
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def close(self):
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._server.close()
        self._runner.close()

    async def _forward_connection(self, client_reader, client_writer):
        with contextlib.closing(client_writer), contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(*self._target, ssl=self._upstream_context)
            await asyncio.gather(self._copy_bytes(client_reader, writer),
                                 self._copy_bytes(reader, client_writer))

    @staticmethod
    async def _copy_bytes(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                writer.write(data)
                await writer.drain()
