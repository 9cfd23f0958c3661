"""A proxy before every Kafka port, which delivers some requests long after their senders have given them up."""
import contextlib
import random
import socket
import struct
import threading
import time

OWN_ADDRESS = "127.0.0.2"
DELAYED = {0: "Produce", 24: "AddPartitionsToTxn", 25: "AddOffsetsToTxn", 26: "EndTxn", 28: "TxnOffsetCommit"}


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def hang_up(link):
    with contextlib.suppress(OSError):
        link.shutdown(socket.SHUT_RDWR)


class Proxy:
    def __init__(self, cluster):
        self.share, self.delayed = 0, []
        cluster.nft("add table ip proxy\nadd chain ip proxy out { type nat hook output priority -100; }\n")
        for address in cluster.api.bootstrap.split(","):
            port, listener = int(address.split(":")[1]), socket.create_server(("127.0.0.1", 0))
            cluster.nft(f"add rule ip proxy out ip saddr != {OWN_ADDRESS} tcp dport {port} redirect to :{listener.getsockname()[1]}\n")
            background(self.accept, listener, port)

    def accept(self, listener, port):
        while True:
            background(self.requests, listener.accept()[0], port)

    def requests(self, client, port):
        with contextlib.suppress(OSError), client, client.makefile("rb") as frames, \
                socket.create_connection(("127.0.0.1", port), source_address=(OWN_ADDRESS, 0)) as server:
            background(self.replies, server, client)
            while len(head := frames.read(6)) == 6:
                size, api = struct.unpack(">ih", head)
                request = head + frames.read(size - 2)
                if api in DELAYED and random.random() < self.share:
                    self.delayed.append((DELAYED[api], request))
                    hang_up(client)
                    time.sleep(random.uniform(0.1, 3))
                    server.sendall(request)
                    time.sleep(2)
                    break
                server.sendall(request)
            hang_up(server)

    @staticmethod
    def replies(server, client):
        with contextlib.suppress(OSError):
            while reply := server.recv(1 << 16):
                client.sendall(reply)
        hang_up(client)
