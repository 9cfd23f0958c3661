"""Long links between a cluster's sites. Packets are held, not connections, so TCP's own windows and handshakes meet the distance."""
import collections
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess

from model import now

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def hold(device: str, seconds: float, ready) -> None:
    """Gives each packet that is routed to the device back to the kernel, that much later."""
    tun, held = os.open("/dev/net/tun", os.O_RDWR), collections.deque()
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", device.encode(), TUN_WITHOUT_HEADER))
    ready.set()
    while True:
        if select.select([tun], [], [], max(0, held[0][0] - now()) if held else None)[0]:
            held.append((now() + seconds, os.read(tun, 65535)))
        while held and held[0][0] <= now():
            os.write(tun, held.popleft()[1])


def delay(cluster, round_trips_ms: dict[tuple[str, str], int]) -> None:
    """Delays what each server sends another, by half of that pair's round trip. Clients stay near to all."""
    def ip(words):
        subprocess.run(["ip", *words.split()], check=True)
    processes = multiprocessing.get_context("spawn")
    ip("rule add pref 100 table local")
    ip("rule del pref 0")
    for ms in set(round_trips_ms.values()):
        ready = processes.Event()
        processes.Process(target=hold, args=(f"far{ms}", ms / 2000, ready), daemon=True).start()
        assert ready.wait(60)
        for setting in ("route_localnet", "accept_local"):
            with open(f"/proc/sys/net/ipv4/conf/far{ms}/{setting}", "w") as file:
                file.write("1")
        ip(f"link set far{ms} addrgenmode none")  # With an IPv6 address and no other, librdkafka can't resolve 127.0.0.1.
        ip(f"link set far{ms} up mtu 65535 txqueuelen 10000")
        ip(f"route add default dev far{ms} table {ms}")
        ip(f"rule add pref 10 iif lo fwmark {ms} table {ms}")
    cluster.nft("add table ip links\nadd chain ip links out { type route hook output priority 1; }\n" + "".join(
        f"add rule ip links out meta l4proto tcp ct mark {cluster.ports[a]} ct original proto-dst {cluster.ports[b]} meta mark set {ms}\n"
        for (a, b), ms in round_trips_ms.items()))
